# A reader of `consume`'s pipe that crashes loses the rows that it has read

- **Found by** a model that read this journal. It is [a limit of pipes](../../consume-rotates-its-own-files.md), and the error names the committed offset.
- **Symptom.** A row is committed 100 ms after the reader has read it. If the reader then dies, the next run does not repeat the row.
- **Why no fix exists.** A pipe reports only that bytes were read and that the reader has closed it. A reader that has stored a row and one that holds it in memory
  give the same two signals, at the same times. So `consume` must either commit for both, or for neither. Committing for neither stops the
  cluster at its backlog limit. Committing when the reader exits fails too: the exit status is not visible, and a crash closes the pipe like a success.
  An acknowledgement is required, which `--output` (the sync) and the client libraries (`commit`) have.
- **Fixed nearby.** With standard output redirected to a file, rows were committed before they were synced. They are now synced first.
- **Test.** `ConsumeCommandTest.namesTheCommittedOffsetWhenThePipeReaderCrashes`.
