# Subscribers and `cluster resize` do not name a lost input record

- **Found by:** a review of the messages after a loss.
- **Symptom:** Events were acknowledged while the processors were down, and the data directory of every source and sink was deleted. A new subscriber timed out with `check that the cluster is running`, and `cluster resize --remove` advised checking nodes that were running.
- **Cause:** A holder repeats `FetchRecord` indefinitely and only logs a warning. No node concludes that every holder lacks the record.
- **Open:** No fix was tried. It needs each holder's report that it lacks a record, as `LostResults` has for results, and a way to pass the conclusion to every sink.
- **Test:** `StorageFaultTest.reportsTheLossOfEveryCopyOfAnInputRecord`, an expected failure.
