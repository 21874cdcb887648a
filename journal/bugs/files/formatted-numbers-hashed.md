# `job init` hashed a column of percentages

- **Found by:** an independent model tester.
- **Symptom:** With `41.7%` for 0.417, the log loss was 0.62 instead of 0.38, and no note named the cause. So it was for `$12.50`, and for numbers with `-` in most rows.
- **Cause:** A column was text if most of its rows were no plain numbers, and hashing accepts any number of values.
- **Fix:** `job init` and `run` refuse a column whose distinct values are to 90% numbers with one currency and unit. Up to 20 recurring values, such as `36 months`, stay text, since each learns its own weight.
- **Test:** `HashInferenceTest.refusesNumbersThatAFormatOrAMarkerMakesText` and `hashesCodesAndAFewFormattedNumbers`.
- **Cost:** The first rule [refused codes too](codes-refused-as-formatted-numbers.md).
