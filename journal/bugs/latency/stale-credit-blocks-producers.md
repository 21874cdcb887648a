# A sink that had missed commits blocked all producers

- **Found by:** an independent model tester (client histories).
- **Symptom:** With its partner down, a sink without controllers stopped all acknowledgements. After a pause of both sinks, none came until the whole backlog was scored.
- **Cause:** A sink judged an outage by its own replica of the order, in which nothing was unscored, and so kept its small credit.
- **Fix:** After 400 ms without a poll or without controllers, a sink sets no limit until a read barrier has returned (`OrderFreshness`). Then, and at its start, the limit begins at the backlog plus the window, and falls gradually.
- **Test:** `NodeBoundsTest.acknowledges*`.
- **Cost:** After an outage of the controllers, a flood is unthrottled for one commit.
