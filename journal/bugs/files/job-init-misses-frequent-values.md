# `job init` omitted the most frequent codes of a sorted column

- **Found by:** an independent model tester (files).
- **Symptom:** Three postal codes with 90% of the rows got no category.
- **Cause:** Values were counted only in blocks that looked like text, but the whole file decided whether the column is text.
- **Fix:** Each block records the columns that it has not counted, and a file is read again if one of them has categories. On a pipe every column is counted; beyond 256 columns, that case is refused.
- **Test:** `CategoryInferenceTest.countsCodesInBlocksThatLookNumeric`.
- **Cost:** A second pass over such a file, and slower inference from a pipe.
