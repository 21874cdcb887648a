# `produce` refused a daily file whose last rows equalled those of an earlier day

- **Found by** an independent model tester (third review of the file commands).
- **Symptom.** Two files had the ids 1 to 200, and zeros in their last ten rows. The second was refused as an overlap. b1ccc64b sent it.
- **Cause.** [The search](../kafka/sliding-window-repeats-rows.md) accepted four equal last events, although the first events, which the match aligned too, all differed.
- **Fix.** Last events at equal indexes count only if the file also has two of the first four events. A copy with two corrected first rows is still refused.
- **Test.** `InputIdentityTest.sendsAFileWhoseIdsRestartAlthoughItsLastRowsAreEqual`.
- **Cost.** A copy under another path with three of its first four rows changed was sent again, as by b1ccc64b, until [a later fix](copy-with-changed-first-rows.md).
- **Open.** Four equal last events at other indexes are still refused, although b1ccc64b promised to send an unknown input whole. This is an expected failure in `InputIdentityTest`.
- **No fix is possible without a repeat.** Apart from a collision of hashes, a refused file has rows that equal rows of the other input in stream, id, label, weight and every compared feature.
  A new file with such rows has the same bytes as a window over that input whose other rows were corrected, and the cluster has the same state. Any rule sends both or neither, and sending the window repeats events.
  A refusal sends nothing, and names the `--producer-id` that sends the file whole.
- **Rejected.** Sending the file if it has the ids of the other input's first events with other values: so does every true window over data whose ids are reused, such as status updates.
  Sending it if the four events have equal features: that repeats a window which ends in idle rows.
