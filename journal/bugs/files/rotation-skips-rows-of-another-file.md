# `produce` skipped the rows of a file that replaced its input

- **Found by** an independent model tester (the operator's tools).
- **Symptom.** After a job update had changed the label column, the input was rotated while `produce` skipped its 600,000 committed rows. It skipped as many rows of the new file, sent the rest and exited 0. A later run on the new file had nothing to send.
- **Cause.** The reader for the current columns opened the path again. [An earlier fix](overlap-search-reopens-rotated-file.md) had covered only the search for overlaps. The checks of signed labels, decimal points and totals also opened the path.
- **Fix.** Every later pass reads the open file at its own position. It also verifies the first reader's samples, so it fails after an overwrite. This replaces the earlier fix.
- **Tests.** `ProduceAfterJobUpdateTest.skipsNoRowOfAFileThatReplacesTheInputDuringTheSkip`, `OverwrittenInputTest.readsTheOpenFileAgainAfterItWasDeleted`.
- **Cost.** Three seeks per MiB. The check of a last line without a line break still uses the path, so after a rotation `produce` withholds that line and exits 1.
