# One host's copy from before a restore replaced the committed log

- **Found by** an independent model tester (controller history).
- **Symptom:** the clocks were 2 hours ahead at a start between a backup and its restore. Later, after a power loss, a controller and a sink started with copies from
  before the restore, while another controller was behind. The copy won the election against the marks of three witnesses, and 300 acknowledged events were lost.
- **Cause:** a mark with a lower term counted as discarded unless two logs had it. A restore erases every record of the discarded terms, so only the clocks order them.
  Also, one witness's report sufficed for the advice to erase a log, which could be the current one.
- **Fix:** a mark counts as discarded only if no log has it and two logs have a later one. Otherwise the controllers wait, and name both groups. They give advice only after a quorum of reports.
- **Tests:** `AdmissionRuleTest.admitsNeitherOfTwoWitnessedHistories`, `discardsNoMarkForAHistoryThatOnlyOneLogHas` and `namesNoLogAsForeignBeforeAQuorumOfWitnessesReports`.
- **Cost:** if a controller and a source or sink both have such a copy, controllers that start together wait for an operator, also with correct clocks.
