# A backlog within its bound exhausted the file descriptors

- **Found by:** an independent model tester.
- **Symptom:** With `ulimit -n 1024`, sinks accepted no connection from 2.3 GB of results on, so nothing could be consumed. A restart opened every file again.
- **Cause:** `FileDisk` kept every segment open.
- **Fix:** It keeps 32 descriptors, beside those that are in use. A file with an unsynced write stays open, because only that descriptor is certain to report a failed write-back.
- **Test:** `FileDiskDescriptorTest`.
- **Cost:** one `open` and one `stat` when a node turns to another segment. The inode of a closed file can be reused, so its replacement by a file of at least that size may go unnoticed until a checksum fails.
