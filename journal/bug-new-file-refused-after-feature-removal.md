# `produce` refuses a new file that differs only next to a removed feature

- **Found by** an independent model tester (fourth review of the file commands), as the cost of [another fix](bug-overlap-missed-after-feature-removal.md).
- **Symptom.** Daily files had the same 200 ids, no labels and 20 features, of which only the second changed. After a job update removed the first, the next file was refused as an overlap. A file in which the sixth changed was sent. No event is lost or repeated, and `--producer-id` sends the file.
- **Cause.** From 17 columns on, adjacent ones share a group of the hash. The comparison omits the whole group of a removed column, so it also ignores the remaining columns of that group.
- **Open.** The stored hashes do not show whether those columns are equal, and skipping the comparison would repeat real overlaps. A fix needs a hash for each column, which is a new format whose size grows with the features. None was attempted.
- **Test.** `ColumnGroupHasherTest.comparesTheColumnAdjacentToARemovedOne` is an expected failure.
