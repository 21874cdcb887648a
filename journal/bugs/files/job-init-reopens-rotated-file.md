# `job init` mixed two files after a rotation

- **Found by** an independent model tester (review of the file commands).
- **Symptom.** A file with another column order replaced the input. `x` got the offset and scale of `y`, and the exit code was 0.
- **Cause.** The second pass, for codes that look numeric, opened the path again and kept the first header.
- **Fix.** It reads the open file.
- **Test.** `CategoryInferenceTest.countsCodesInTheOpenFileAfterARotation`.
- **Cost.** None.
