# `produce` sent a cut value after a copy had replaced its input

- **Found by** an independent model tester (review of the file commands).
- **Symptom.** The writer was open and had written `139` of `1393`. The file was renamed and a copy took its path. `produce` sent `139` and exited 0.
  With no file at the path, it failed with "no such file", and omitted the complete rows of the last block.
- **Cause.** The check of a last line without a line break took the writers and the size from the path.
- **Fix.** The line is withheld unless the path still has the inode that was opened.
- **Test.** `OverwrittenInputTest.reportsThatARenamedFileWithAWriterMayGrow`.
- **Cost.** Two more `stat` calls.
