# `produce` refuses a new file that differs only next to a removed feature

- **Found by** an independent model tester (fourth review of the file commands), as the cost of [another fix](overlap-missed-after-feature-removal.md).
- **Symptom.** Daily files had the same 200 ids, no labels and 20 features, of which only the second changed. After a job update removed the first, the next file was refused as an overlap. A file in which the sixth changed was sent. No event is lost or repeated, and `--producer-id` sends the file.
- **Cause.** From 17 columns on, adjacent ones share a group of the hash. The comparison omits the whole group of a removed column, so it also ignores the remaining columns of that group.
- **Failed attempt.** Inputs were compared only if the hash covered every remaining column. With 40 or 1,000 columns, one removal then ended the comparison (`comparesTheColumnsThatRemainAfterARemoval` failed), so real overlaps would be repeated.
- **No fix is possible in format version 14.** A group of two columns has 3 bits. For any value of the remaining column, one in eight values of the removed one gives the stored bits, so a new file and a copy of the input can have the same bytes and metadata.
- **Open.** A prototype in Python made the 48 bits a random linear code of the columns' hashes, from which removed columns are eliminated. With 40 columns of 3 bits, it saw a changed neighbour in 87% of 2,000 events after one removal, 79% after 15 and none after 20,
  where the groups still compare 20 consecutive columns. With 1 bit, it saw about 50% in each case, against 87% today for most columns. So it trades one error for another unless both hashes are stored, and it needs a new format. It was not built.
- **Test.** `ColumnGroupHasherTest.comparesTheColumnAdjacentToARemovedOne` is an expected failure.
