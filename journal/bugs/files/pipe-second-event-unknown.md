# `produce` did not index a second event that arrived late

> Superseded by [`produce` finds overlaps in a local index of keys](../../produce-key-index.md).

- **Found by** an independent model tester of the file commands.
- **Symptom.** The saved input, with its first row corrected, was sent again.
- **Cause.** The leading events came from the first block only.
- **Fix.** A file is read up to its second event. That of a pipe is looked up and recorded before it is sent. A corrected first event is recorded too.
- **Tests.** `InputIdentityTest.*SecondEventOfAPipe*`, `ProduceAfterJobUpdateTest.readsBothLeadingEventsOfAFileIfARequestHoldsOnlyOne`.
- **Cost.** None. A changed first row that arrives alone is still sent, since each line is sent at once.
