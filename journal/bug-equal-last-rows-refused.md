# `produce` refused a daily file whose last rows equalled those of an earlier day

- **Found by** an independent model tester (third review of the file commands).
- **Symptom.** Two files had the ids 1 to 200, and zeros in their last ten rows. The second was refused as an overlap. b1ccc64b sent it.
- **Cause.** [The search](bug-sliding-window-repeats-rows.md) accepted four equal last events, although the first events, which the match aligned too, all differed.
- **Fix.** Last events at equal indexes count only if the file also has two of the first four events. A copy with two corrected first rows is still refused.
- **Test.** `InputIdentityTest.sendsAFileWhoseIdsRestartAlthoughItsLastRowsAreEqual`.
- **Cost.** A copy under another path with three of its first four rows changed is sent again, as by b1ccc64b (an expected failure in `InputIdentityTest`).
- **Open.** Four equal last events at other indexes are still refused: a sliding window has the same hashes. This is an expected failure in `InputIdentityTest`.
