# `1.250` beside `999` was refused although a later row showed the decimal point

- **Found by:** an independent model tester (review of the clients).
- **Symptom:** A comma-delimited file with three decimals and one `999` was read with `0.512` in row 100, and refused with it in row 1,500.
- **Cause:** [The search of later rows](fractions-after-integers-refused.md) ran only for a column whose sample had nothing but integers.
- **Fix:** It also runs if the sample [suggests grouped integers](grouped-integers-in-comma-file.md).
- **Test:** `ExportFormsTest.findsTheDecimalPointAfterASampleThatSuggestsGroupedIntegers`.
- **Cost:** Such a file is read to its end before it is refused.
