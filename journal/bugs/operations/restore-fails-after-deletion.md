# Processors outlived their deleted cluster directory

- **Found by:** an independent model tester (operator's tools).
- **Symptom:** After `rm -rf` of a running cluster, the documented restore failed, because processors without pid files held the ports.
- **Cause:** A processor watched no file.
- **Fix:** A processor of `cluster start` exits when its cluster directory is deleted, moved or replaced, as the other roles do with their data.
- **Test:** `LocalClusterTest.aProcessorExitsWhenItsClusterDirectoryIsReplaced`.
- **Cost:** One `stat` call per second and processor. From 100 processors on, each checks less often: every 8 s with 400.
