# A job of text columns lost rows to a stray quote or a misplaced header

- **Found by:** an independent model tester.
- **Symptom:** With only hashed features and text ids, 30 rows between two stray quotes became one value, and 90 rows above a sorted header were skipped. `produce` exited 0.
- **Cause:** A line counted as a row only with a number or a known category, and a hashed column has neither.
- **Fix:** Any value of a text column counts, also an unknown category, unless a space follows a delimiter of the line in an unpadded file.
- **Rejected:** Counting every nonempty value. That refuses a multi-line address such as `Springfield, IL, USA`.
- **Test:** `TextJobTest`, for hashed columns and for categories.
- **Cost:** For a job without numeric columns, a title with a value in each column is refused, and so is a multi-line text with two lines that each have a field for every column. The rule was incomplete and too strict, and [was replaced](text-rows-judged-line-by-line.md).
