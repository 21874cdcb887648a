# `kafka import` of 0.3.0 sends categories as missing (open)

- **Found by:** a model's review of this journal.
- **Symptom:** With `--allow-absent-features`, it looks for a field `carrier=UA`, and sends NaN for every category.
- **Cause:** It ignores `Feature.column` and `Feature.category`.
- **Fix:** None. Its `GetJob` and `Produce` requests have no field that those of the first release with categories lack or add, and a missing category is a valid value.
- **Rejected:** Requiring a new flag in `GetJobRequest` would stop every released client that handles categories correctly.
- **Test:** `test_categories.py`, as an expected failure.
- **Cost:** None.
