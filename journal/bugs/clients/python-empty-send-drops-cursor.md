# Python's `send` dropped the cursor of an empty frame

- **Found by:** an independent model tester (clients).
- **Symptom:** `send(empty_frame, cursor=b"second")` returned normally, and the next instance read the previous cursor. A loader whose chunk had no events read that input again.
- **Cause:** Only requests carried a cursor, and no events make no request.
- **Fix:** Such a send commits changed bytes with a `CursorUpdate`, as Java's `commitCursor` does. A cursor function is still not called, since one such as `positions[count - 1]` has no value for 0.
- **Test:** `test_a_send_without_events_commits_its_cursor`.
- **Cost:** An empty send with a new cursor waits for a commit, and can fail like any other.
