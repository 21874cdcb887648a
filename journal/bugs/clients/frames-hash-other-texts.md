# A Python frame hashed another text than `produce` did

- **Found by:** an independent model tester.
- **Symptom:** One empty field made 18-digit codes floats, which all had the hash of `3.4012345e+17`. A member of a `str` enumeration had the hash of its name. Strings that differ after a NUL had one hash. U+0085, U+2007 and U+202F were stripped only in Python.
- **Cause:** The client relied on `str`, `pandas.factorize` and `str.strip`, none of which follows Java's rules. No shared test case had a hashed column.
- **Fix:** A whole float is printed as an integer, and refused from the magnitude at which its type rounds, also in a Kafka record. A subclass gives its value. A dictionary indexes the texts, and Python strips Java's set of whitespace. Categories and label values use the same code.
- **Test:** The hashed cases of `field-cases.json`, which run on a CSV, a record and a frame; `test_hashed_columns.py`.
- **Cost:** A column of pandas' string type is indexed with a dictionary, which [costs some time](string-columns-indexed-slowly.md). The affected values of a frame select other weights than before.
