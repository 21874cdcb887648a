# The count of acknowledged events included repeated requests

- **Found by:** an independent model tester (data path).
- **Symptom:** After a pause of the controllers, the sources counted 3,500 events for 2,000.
- **Cause:** A range that another run had committed gets the same response as a new one.
- **Fix:** The outcome of a commit names the ranges that it ordered. Only those count, also for the shares of the backlog.
- **Test:** `NodeBoundsTest.sourcesCountTheEventsOfARepeatedRequestOnce`.
- **Cost:** None.
