# A duplicate row hid an overlap from `produce`

- **Found by:** an independent model tester (clients and files).
- **Symptom:** One of the last four rows of a sent file was a duplicate. A sliding window over that file was sent whole, with exit code 0, so 51 events trained the model twice.
- **Cause:** In [the search](bug-sliding-window-repeats-rows.md), an event that recurred in the file matched none, and so ended the sequence of four.
- **Fix:** The search keeps the indexes of a recurring event. A sequence matches if one of its events occurs only once.
- **Test:** `InputOverlapTest.refusesAnOverlapWhoseLastEventsIncludeADuplicate`.
- **Cost:** Up to 64 indexes in memory for each stored hash.
- **Open:** The overlap is missed if all four events recur, since equal rows are ordinary in such a file. It is also missed if the file lacks the column of a feature that a job update has removed, because the stored hashes include that feature. No fix of that was tried: it needs another stored format. Both are expected failures in `InputOverlapTest`.
