# `produce` failed if its input was rotated while it skipped the committed rows

- **Found by** an independent model tester (third review of the file commands).
- **Symptom.** It exited 1 with "No such file or directory". b1ccc64b sent the appended rows. If a new file had the path, that one was searched for overlaps.
- **Cause.** [The search](../kafka/sliding-window-repeats-rows.md) opened the path after the skip, which takes seconds for a large file.
- **Fix.** Its reader is opened directly after the sender's. Only a rename between the two, while the header and the first rows are read, still has that effect.
- **Rejected.** Sharing one `FileChannel`: closing a reader interrupts its thread, which can close the channel.
- **Test.** `InputIdentityTest.searchesTheOpenFileForOverlapsAfterItWasRenamed`.
- **Cost.** A file with ids and nothing to send is opened twice too.
