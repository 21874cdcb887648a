# Python misread some values of a frame

- **Found by:** an independent model tester (clients).
- **Symptom:** `"1_0"` was sent as 10, a complex object lost its imaginary part, and a float16 column missed the category `7.1`.
- **Cause:** NumPy's cast accepts more than a CSV does, and `pandas.factorize` widens float16.
- **Fix:** The first two are refused, and the third matches. Names and categories also match across Unicode forms, as in a CSV.
- **Test:** `test_missing_values.py`, `test_categories.py`.
- **Cost:** Object and text columns are checked element by element.
