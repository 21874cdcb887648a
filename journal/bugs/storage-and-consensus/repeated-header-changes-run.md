# A repeated header changed the predictions of `run`

- **Found by** an independent model tester (review of the file commands).
- **Symptom.** With one repeated header in 20,000 flights, `run` made 1,001 updates instead of 1,000, and the last prediction was 0.28224 instead of 0.28179. The derived job differed in its last bits.
- **Cause.** The header, like a row `"",""`, counted in the size of its block, and a block ends a micro-batch and a partial sum.
- **Fix.** The splitter counts neither.
- **Test.** `ExportFormsTest.countsNoSkippedLineInTheSizeOfABlock`.
- **Cost.** Each row is compared with the header, up to its first other letter or digit.
