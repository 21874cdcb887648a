# `produce` hashed unused numeric columns slowly

- **Found by:** a model developer, who timed `produce` against 205fe471.
- **Symptom:** 673,552 flights without ids took 11.7 instead of 7.8 CPU seconds, in one run on contended cores.
- **Cause:** An input without ids now has a hash of each column that is no feature. That took 54 of a profile's 756 samples, of which 34 matched each timestamp against the pattern of an ambiguous number. The rest of the difference was not found in the profile.
- **Fix:** The pattern runs only if the fourth character from the end is a separator. The hashes are unchanged. The gain was not timed by itself.
- **Test:** None is timed. `AmbiguousInputTest` covers ambiguous numbers, and `experiments/interfaces/compare.sh` [the speed](../../cost-of-the-loss-fixes.md#the-other-interfaces).
- **Cost:** None.
