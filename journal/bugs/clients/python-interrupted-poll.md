# An interrupted Python `poll` skipped results or deadlocked

- **Found by:** an independent model tester (clients).
- **Symptom:** After Ctrl-C in `poll`, `next_offset` was past results that were never returned. About 1 in 50 interruptions hung in `close`. `poll(min_count=0)` never read.
- **Cause:** `next_offset` was the receiver's offset. `queue.Queue` and `threading.Event` lock in Python code, so an exception could leave them locked.
- **Fix:** `poll` sets `next_offset` after its last call, where CPython runs no handler. The threads communicate through `queue.SimpleQueue`.
- **Test:** `test_interruption.py` raises at each call within `poll`; `test_first_copy.py`.
- **Cost:** None.
