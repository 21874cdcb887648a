# `produce` repeated a window whose compared events all recurred

> Superseded by [`produce` finds overlaps in a local index of keys](../../produce-key-index.md).

- **Found by** an independent model tester (clients and files); [an earlier fix](overlap-missed-with-duplicate-row.md) left it.
- **Symptom.** Two windows had each row twice and shared 40 rows. Both were sent whole, with exit code 0.
- **Cause.** One of the four events had to occur exactly once in the file, since equal rows are ordinary where ids are reused.
- **Fix.** The search tests that premise. If no id of the file has two different rows of features, an event may occur up to four times. In any file, occurrences within the matched sequence count as one.
- **Rejected.** A sequence that occurs once, whatever its events do: with a few ids and flags as features, that happens by chance. No limit on the duplicates: that refuses files which request the same constant rows many times.
- **Tests.** `InputOverlapTest.refusesAnOverlapWhoseLastEventsAllRecur` and `refusesAWindow*`. `sendsFiles*` have the ordinary files.
- **Cost.** Two more hashes of each event in the search, and a sample of up to 16,384 ids in memory.
- **No fix is possible for the rest.** After `1,1 1,2 2,0 3,0 4,0 5,0` (id and value), the file `2,0 3,0 4,0 5,0 1,3 1,4 2,0 3,0 4,0 5,0` is either a window, or the next readings of five sensors, four of which are idle.
  The bytes are the same, so refusing the first refuses the second. `refusesAWindowWithReusedIdsWhoseSharedRowsAllRecur` is an expected failure. The limit of four duplicates is a choice between the same two readings.
