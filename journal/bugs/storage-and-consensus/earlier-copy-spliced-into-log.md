# A controller's copy from before an earlier release's restore was spliced into the log

- **Found by** an independent model tester (recovery). [New terms after a restore](unverified-history.md) prevent it for restores under this release. The same steps still showed it
  when commit b1ccc64b made the restore, and the copy returned after the upgrade.
- **Symptom:** the controller kept its own entries, appended the leader's, and became healthy. Every source and sink then exited, also after a restart.
- **Cause:** the two histories had the same term at the copy's last index, and a follower compared only term and index.
- **Fix:** each append has the history hash of its preceding position. A follower with another hash there, or another entry at a position that the append repeats, discards its log and is admitted again.
  If the witnesses refute one of several logs that end at the highest position, no controller is admitted, since that one could be elected.
- **Tests:** `AdmissionTest.replacesACopyWithOtherEntriesAtTheSamePositions`, `AdmissionRuleTest.admitsNoLogIfTheMarksRefuteAnotherAtTheSamePosition`.
- **Cost:** 9 bytes per append, and one more CRC-32C of each entry on each controller. The files are unchanged.
