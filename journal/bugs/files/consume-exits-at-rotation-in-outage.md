# `consume` exited if its file was rotated during an outage

> Superseded by [consume rotates its own files](../../consume-rotates-its-own-files.md).

- **Found by:** an independent model tester (clients).
- **Symptom:** A running `consume` exited 1 if its file was renamed while two controllers or two of three processors were paused for 40 s. Without the rotation it waited. `kafka export` exited if it started while scoring was stopped. Nothing was lost.
- **Cause:** After a rotation, it lists and opens the subscription again, and each call ended at the client's timeout of 30 s. A sink accepts no subscriber that waits for stopped scoring.
  That timeout was a plain `ClientException` or `ClientError`, so callers could not tell it from a rejection, and a rotation's recovery advised discarding rows.
- **Fix:** Both clients report it as an unknown outcome, like every other timeout; `kafka export` retries those. Once the cluster has answered its first call, `consume` starts over after each timeout.
- **Rejected:** Repeating only the call that timed out. A restore can end the outage, and the position from before it could then skip results.
- **Test:** `ConsumeCommandTest.continuesAfterARotationDuringALongOutage`, `test_errors.py`.
- **Cost:** On standard output, the header appears only once the subscription is open.
