# A node without heap exited like a removed one

- **Found by:** an independent model tester (operator's tools).
- **Symptom:** After an `OutOfMemoryError` a node exited with 3, which the systemd unit does not restart.
- **Cause:** `-XX:+ExitOnOutOfMemoryError` has the fixed code 3, which is also that of a removal.
- **Fix:** `-XX:OnOutOfMemoryError` kills the process first, so it ends with SIGKILL. Another code for a removal was rejected: installed units would have kept the bug, and 3 is documented.
- **Test:** `JvmOptionsTest.heapExhaustionDoesNotGiveTheExitCodeOfARemoval`.
- **Cost:** The JVM runs `/bin/sh`. If it cannot, the exit code is 3 as before.
