# produce did not name a line that differed in an added feature

- **Found by:** a model; it was a known issue.
- **Symptom:** After an update to `match: exact`, `produce` refused a file in which a committed category had changed in case, but said only that "at least one" event differs. So it did for any feature that a job update had added.
- **Cause:** The cursor's two checksums, which locate a single changed event, covered only the features of the oldest job.
- **Fix:** The checksums of the added features are added to both sums. A stored cursor without them still locates the differences that it did before.
- **Test:** `CategoryUpdateTest.separatesTwoSpellingsAfterAnUpdateToExactMatching` and `resumesAFileAfterAnUpdateAddsACategory`.
- **Failed attempts:** None.
- **Cost:** Three multiplications per value of an added feature, unmeasured. The cursor's layout is the same, since the sums serve only the message. An earlier release names no line for a new cursor with added features.
