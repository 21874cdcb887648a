# `produce` repeated a copy whose first rows were changed

> Superseded by [`produce` finds overlaps in a local index of keys](../../produce-key-index.md).

- **Found by** an independent model tester (third review of the file commands), as the cost of [another fix](equal-last-rows-refused.md).
- **Symptom.** A copy under another path with three of its first four rows changed was sent whole, with exit code 0. So was a copy in another order.
- **Cause.** Only the first and last four events were recorded, and those do not distinguish a copy from a daily file whose ids restart and whose last rows are idle.
- **Fix.** A range also has a sample of eight later events with distinct features, so idle rows take one entry. A file that has seven of them exactly once, or all of four to seven, is a copy.
  That confirms equal last events at equal indexes. It suffices alone if the other input is completely committed and the file reuses no id.
- **Tests.** `InputIdentityTest.repeatsNoRowOfACopyWithThreeCorrectedFirstRows` and `InputOverlapTest.refusesACopyWithChangedLeadingRowsOrInAnotherOrder`. `sendsDailyFilesWhoseRowsAreMostlyIdle` and `sendsTheUncommittedRowsOfAnotherInput` have the ordinary files.
- **Cost.** [More metadata](overlap-missed-after-feature-removal.md), and one more hash of each event. A new file that has nearly all events of another, equal in id, label and distinct features, is refused until it gets a `--producer-id`.
  On 1,010,328 flights with 40 features, on 4 shared cores, `produce` took 20.9 to 22.0 CPU seconds in three runs, and 20.6 to 22.7 at a3c3c16d, before this fix and the changes to the CSV reader.
  `run` took 16.7 to 18.8, and 16.7 to 17.9 before. Neither difference exceeds the variation between runs.
- **Open.** By the binomial distribution, a copy is found with probability 0.997 if 1% of its later rows are changed too, 0.81 for 10% and 0.04 for 50%.
  It is missed if those rows have fewer than four distinct sets of features. No fix is possible there: it has the bytes of the daily file in `sendsAFileWhoseIdsRestartAlthoughItsLastRowsAreEqual`. `repeatsNoRowOfAnIdleCopyWithThreeCorrectedFirstRows` is an expected failure.
