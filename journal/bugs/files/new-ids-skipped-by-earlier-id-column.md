# After a job update of the id column, `--skip-committed` dropped rows with new ids

- **Found by:** an independent model tester (files).
- **Symptom:** `produce` exited 0 and skipped 113 to 1,000 of about 1,000 rows whose current ids were new.
- **Cause:** Four matches counted as proof: an equal key and equal values under the earlier id column; equal values and an equal id from two different columns; a cursor's ids under the earlier columns, whatever the values; and an index entry of an earlier release, which does not record its columns.
- **Fix:** A match under only an earlier id column is refused. An entry is not compared with the row's id from another column. A cursor's ids under earlier stream or id columns count only if the values, with the earlier labels, are equal too. An entry without recorded columns counts only with equal values if the file has several id columns.
- **Tests:** In `SkippedRowsTest`: `refusesANewIdThatMatchesOnlyUnderAnEarlierIdColumn`, `sendsARowWhoseUnusedIdAndValuesEqualThoseOfACommittedEvent`, `skipsByCountUnderEarlierKeyColumnsOnlyIfTheValuesAreEqual` and `refusesAnIdWithOtherValuesIfTheIndexDoesNotRecordItsColumn`. `ProduceHistoryTest` required the skip under an earlier id column, and now accepts a refusal there.
- **Cost:** A sliding export that overlaps rows sent under the earlier id column is refused until those rows are removed.
- **Fixed [later](new-key-column-not-compared.md):** A file that starts with all events of an earlier input, equal in every sent field, was still resumed, whatever its new id column holds. The cursor of an input with ids did not cover unused columns.
