# `produce` repeated a window that lacked a removed feature's column

> Superseded by [`produce` finds overlaps in a local index of keys](../../produce-key-index.md).

- **Found by** an independent model tester (clients and files); [an earlier fix](overlap-missed-with-duplicate-row.md) left it.
- **Symptom.** After a job update removed `y`, a window without that column was sent whole, with exit code 0. So was a window with it, over a sent file without it.
- **Cause.** Each stored hash covered all features of one job.
- **Fix.** Each recorded event has a second hash, in which up to 16 groups of columns have their own bits. A file is compared with an input of another job by the groups whose features it has.
- **Tests.** `InputOverlapTest.refusesAnOverlapThatLacksARemovedFeature`, `readsAndReplacesARangeOfFormatVersion13`, and `ColumnGroupHasherTest`.
- **Cost.** With [the sample](copy-with-changed-first-rows.md), an input takes 316 bytes of metadata instead of 110, and a run makes one call per 12 recorded inputs instead of 37. The pages have format version 14.
  The search hashes each event once more for each other job among the recorded inputs. From 16 columns on, a group has 3 bits, so an event with the same id and label that differs in only one group counts as equal with probability 1/8.
- **Open.** Nothing is compared if the file lacks a feature of every group, as after all features were renamed, or every second of 32 was removed. Ids alone would refuse files whose ids restart.
  A hash for each column would fix the latter, but needs metadata in proportion to the features. `ColumnGroupHasherTest` has the expected failure. A range of format version 13 has no second hash until `produce` runs on its input again.
