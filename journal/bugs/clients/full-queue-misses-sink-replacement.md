# A Java subscriber with a full queue missed the replacement of its sinks

- **Found by:** an independent model tester (clients), as a lead.
- **Symptom:** The reader of `consume` paused, the subscription expired, and the pair was replaced. `consume` then waited for the removed sinks instead of reporting the expiry.
- **Cause:** The list of pairs arrives in the results' call, which is not read while the queue is full.
- **Fix:** From its first full queue on, a subscriber runs the admin client's watcher. Commits use its sinks, and so does the receiver once no known sink is reachable, [as in Python](python-idle-clients-miss-resize.md).
- **Test:** `SubscriberTest.reportsAnExpiryIfItsSinkWasReplacedWhileTheQueueWasFull`.
- **Cost:** Such a subscriber makes two more calls per second to each sink.
