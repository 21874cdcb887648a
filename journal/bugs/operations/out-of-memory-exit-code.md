# A node without heap exited like a removed one

- **Found by:** an independent model tester (operator's tools).
- **Symptom:** After an `OutOfMemoryError` a node exited with 3, which the systemd unit does not restart.
- **Cause:** `-XX:+ExitOnOutOfMemoryError` has the fixed code 3, which is also that of a removal.
- **Fix:** `-XX:OnOutOfMemoryError` kills the process first, so it ends with SIGKILL. Another code for a removal was rejected: installed units would have kept the bug, and 3 is documented.
- **Test:** `JvmOptionsTest.heapExhaustionDoesNotGiveTheExitCodeOfARemoval`.
- **Cost:** The JVM runs `/bin/sh`. If it cannot, the exit code was 3 as before.
- **The same mistake:** PID 1 of a container ignores that signal, and exited with 3. `-XX:+CrashOnOutOfMemoryError` without a core dump now follows the signal, and exits with 1. Alone it would write a report of 77 KB at each exhaustion, and the option that suppresses this also suppresses the reports of real crashes.
