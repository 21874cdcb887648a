# `1.000` after 999 integers was read as 1

- **Found by:** an independent model tester (review of the file commands).
- **Symptom:** In a comma-delimited file sorted by weight, 300 values were 1,000 times too small.
- **Cause:** [The rule for grouped integers](grouped-integers-in-comma-file.md) saw only the first 500 rows, or a pipe's first block.
- **Fix:** If the sample shows no decimal point, a column of integers refuses a later `1.234`. After the shorter sample of a pipe, it refuses only a form with a trailing zero, such as `1.250`, since one row of integers is common in ordinary input.
- **Test:** `AmbiguousInputTest.refusesAGroupedIntegerAfterASampleOfIntegers` and `refusesATrailingZeroAfterAPipesFirstBlockOfIntegers`.
- **Cost:** Such a fraction needs `--decimal-mark point`, unless [another row shows the point](fractions-after-integers-refused.md).
