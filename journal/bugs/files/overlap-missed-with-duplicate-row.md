# A duplicate row hid an overlap from `produce`

> Superseded by [`produce` finds overlaps in a local index of keys](../../produce-key-index.md).

- **Found by:** an independent model tester (clients and files).
- **Symptom:** One of the last four rows of a sent file was a duplicate. A sliding window over that file was sent whole, with exit code 0, so 51 events trained the model twice.
- **Cause:** In [the search](../kafka/sliding-window-repeats-rows.md), an event that recurred in the file matched none, and so ended the sequence of four.
- **Fix:** The search keeps the indexes of a recurring event. A sequence matches if one of its events occurs only once.
- **Test:** `InputOverlapTest.refusesAnOverlapWhoseLastEventsIncludeADuplicate`.
- **Cost:** Up to 64 indexes in memory for each stored hash.
- **Later:** Other fixes cover [four recurring events](overlap-missed-with-recurring-rows.md) and [a removed feature](overlap-missed-after-feature-removal.md).
