# Over 1 MiB of metadata stopped a cluster on one full disk

- **Found by:** an independent model tester (review of [the allocated log files](controllers-wait-on-shared-full-disk.md)).
- **Symptom:** With 300 cursors of 4 KiB, results and then a subscriber's commits filled a disk of 300 MiB. No controller could write, so no subscriber could release a result, even after a restart.
- **Cause:** After a failed write or a start, the snapshot and all later entries go to the other log file, which had only 1 MiB.
- **Fix:** As a generation grows, `LogFiles` keeps the other file at least 512 KiB larger than the generation's content.
- **Cost:** From 512 KiB of content on, a log write, which is on the event path, adds 1 MiB of zeros per MiB of growth.
  Metadata that grows by more than that margin on a full disk still needs free space.
- **Test:** `LogFilesTest.startsAGenerationOfSeveralMebibytesOnAFullDisk`.
