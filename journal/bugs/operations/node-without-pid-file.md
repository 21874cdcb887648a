# A killed launcher left a node without a pid file

- **Found by:** `MemberResizeTest`, once `cluster stop` checked the nodes' addresses.
- **Symptom:** After `cluster resize` was killed, its new source ran, and `cluster stop` could not stop it.
- **Cause:** The process started before its pid file was written.
- **Fix:** The child executes the node only after a line that the launcher sends once the file is written. If the launcher dies first, it reads the end of the pipe and exits.
- **Test:** `DetachedProcessTest.runsTheCommandOnlyOnceItsPidFileIsWritten`.
- **Cost:** None.
