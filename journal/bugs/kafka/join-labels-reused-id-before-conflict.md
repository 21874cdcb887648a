# The join labelled a reused id before it had read the conflict

- **Found by:** an independent model tester, by reading.
- **Symptom:** An id was reused within two windows. The join read the second event's label before that event, and wrote the first event with it.
- **Cause:** Only a match whose timestamps were over a window apart waited for a barrier.
- **Fix:** Every match waits. Kafka has an event before its outcome, so the barrier follows the conflict. The slots' timestamps are gone. The ticks now write all output, so their time is divided by the process's partitions instead of the join's.
- **Test:** `JoinBacklogTest.writesNoEventWithTheLabelOfAnUnreadEventOfTheSameWindow`. It replaces `writesAnEventWhileAnInputHasABacklog`.
- **Cost:** Two more changelog records per labelled event, and the time of up to two barriers. Nothing is written during a backlog or while an input has an open transaction.
- **Open:** A label that reaches Kafka before its own event still goes to a waiting event of the same id; `IdConflictTest.givesALabelThatPrecedesItsEventToNoEarlierEvent` is an expected failure.
  Until that event arrives, the records are those of a correct match. So a fix must hold every label of every user for a whole window, typically days, and it was not made.
