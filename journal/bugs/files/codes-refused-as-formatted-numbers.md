# `job init` refused codes as formatted numbers

- **Found by:** an independent model tester.
- **Symptom:** One note `2 pallets`, IP addresses, `1-Jan` or tracking numbers such as `10000007919DE` made `job init` and `run` exit 1.
- **Cause:** One value sufficed, any suffix was a unit, and digits with separators were a number even if the parser refused them.
- **Fix:** The column needs more than 20 distinct values. A unit starts with a letter or a symbol, and not with a capital directly after an integer. Values without an affix count only if the parser reads numbers in the column.
- **Rejected:** Refusing only a column that would be hashed. Prices hardly recur, so they would be omitted as text.
- **Test:** `HashInferenceTest.hashesCodesAndAFewFormattedNumbers` and `omitsASingleQuantityAndUniqueCodes`.
- **Cost:** `12GB` is a code, and `1 Jan` to `30 Jan` are still refused as quantities.
