# In a backlog, the join expired events whose labels were written in time

- **Found by:** an independent model tester of the Kafka connectors.
- **Symptom:** 200 of 200 events expired although their labels were in Kafka after 3 s of a window of 10 s.
- **Cause:** A barrier requested at time T delivers the records written before T, but they arrive after T, and only the next barrier applies them. The expiry used the first one.
- **Fix:** The expiry uses the time of the previous barrier. A group whose entry expires no longer waits for a correction.
- **Test:** `JoinBacklogTest.keepsAnEventWhoseLabelIsUnreadAtTheEndOfItsWindow`, for a label and for a result.
- **Cost:** Entries expire one barrier later, usually about a second.
