# Python read the caller's arrays after `send` had returned

- **Found by:** an independent model tester (clients).
- **Symptom:** SIGSEGV once a paused source resumed, if the arrays' shared memory had been freed.
- **Cause:** Queued requests were built lazily from views of the arrays.
- **Fix:** `send` builds or discards the queued requests, and waits for the packer, before it ends.
- **Test:** `test_array_lifetime.py`.
- **Cost:** One more copy of the features of each plain request.
