# `finalize-upgrade` stopped every processor that its sink could not reach

- **Found by:** an independent model tester.
- **Symptom:** With all processors on the earlier release and one sink cut off from them, the command exited 0. Every processor then exited, and no rollback was possible.
- **Cause:** A processor of unknown version counted as upgraded.
- **Fix:** It counts as outdated, after 3 s in which it can connect.
- **Test:** `UnfinalizedClusterTest.refusesToFinalizeUntilItsSinkReachesEnoughProcessors`.
- **Cost:** a group with more than r stopped processors must be started or removed first.
