# A shared disk that filled under load stopped every controller

- **Found by** an independent model tester (the operator's tools).
- **Symptom.** Seconds after the disk filled, the controllers lost their quorum for good, although the metadata was small. No subscriber could read or release a result.
- **Cause.** The sources continued within their files, so the entries since the last snapshot outgrew [the margin of the other log file](full-disk-with-large-metadata.md). Each retry wrote the old snapshot and all those entries. Only further commits would have led to a new snapshot.
- **Fix.** After a failed write, a controller replaces its applied entries with a snapshot, if that is smaller.
- **Test.** `NodeBoundsTest.controllersWithFullDisksCommitMoreEntriesThanTheirLogFilesHold`.
- **Cost.** At most one snapshot per failed write, and none without a failure. A snapshot that exceeds its file still needs free space.
