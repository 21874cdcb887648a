# `2.375` after 600 integers and `12.5` was refused as ambiguous

- **Found by:** an independent model tester (review of the file commands).
- **Symptom:** An ordinary comma-delimited file needed `--decimal-mark point`.
- **Cause:** [An earlier fix](grouped-integers-after-sample.md) made a column of integers refuse `1.234`, and no row beyond the sample could end that.
- **Fix:** The detector keeps reading until a row shows the point. At the first ambiguous value it searches all of a regular file, so the result does not depend on the order of the rows or the size of a block.
- **Tests:** `AmbiguousInputTest.readsThreeDecimals*`.
- **Cost:** Until a point is shown, the reading thread parses each block that contains one, as in a time or an address. A file with an ambiguous value is read up to once more.
