# `producer delete` failed for a producer that was sending

- **Found by** an independent model tester of edge cases.
- **Symptom.** It reported a change during the call, and the producer ran on.
- **Cause.** A deletion names the sequence, which kept rising.
- **Fix.** After that refusal, the command opens the id, which fences the instance, and deletes it.
- **Tests.** `ProducerCommandTest.deletesAnIdThatKeepsCommittingEvents`.
- **Cost.** None.
