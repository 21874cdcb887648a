# A frame's string columns were indexed slowly

- **Found by:** a model developer, who timed the client against 205fe471.
- **Symptom:** Sending 673,552 flights with seven hashed columns took 0.99 instead of 0.55 CPU seconds.
- **Cause:** [The fix for strings with a NUL](frames-hash-other-texts.md) replaced `pandas.factorize` with a filtered copy and two Python loops per column. Each distinct whole float also called `numpy.finfo`.
- **Fix:** A column of plain strings takes one pass for its types and one through a dictionary, both in C. The limit of each float type is cached.
- **Test:** None is timed. `test_hashed_columns.py` covers the values, and `experiments/interfaces/compare.sh` the speed.
- **Failed attempts:** Keeping `pandas.factorize` and then comparing its values, or searching for a NUL, took 56 to 83 ns per value; the dictionary took 40 to 50. Finding the missing values first made the conversion take 204 ms.
- **Cost:** The conversion alone of 336,776 flights took 141 to 166 ms at 205fe471, 353 before this fix, and 195 to 243 after it, on a loaded machine. With `dtype=object`, it fell from over 1,000 ms to about 200.
