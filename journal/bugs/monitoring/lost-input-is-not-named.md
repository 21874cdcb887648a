# Subscribers and `cluster resize` do not name a lost input record

- **Found by:** a review of the messages after a loss.
- **Symptom:** Events were acknowledged while the processors were down, and the data directory of every source and sink was deleted. A new subscriber timed out with `check that the cluster is running`, and `cluster resize --remove` advised checking nodes that were running.
- **Cause:** A holder repeats `FetchRecord` indefinitely and only logs a warning. No node concludes that every holder lacks the record.
- **Fix:** Sinks add the micro-batch at which they are stalled to their copy reports, and every source and sink answers in its own whether it has that record. `InputLossDetector` concludes from those.
- **Tests:** `LostInputReportTest`, `StorageFaultTest.reportsTheLossOfEveryCopyOfAnInputRecord`.

## Options

| Option | Why not |
| --- | --- |
| Holders list every absent record | An ordinary repair of one disk would send up to 100,000 entries to every node five times a second |
| Report once all holders lack a record | False while a sink has its results in memory and the checkpoint is up to 500 ms behind. So both sinks of a pair must report too |
| Keep the reports in the log | Every ordinary repair would write to the log, and nothing needs agreement until events are given up |
| Withdraw the report when a holder falls silent | Sources would acknowledge again during each restart. Silence now neither starts nor ends a report |

A third copy, which a source makes when one of two is late, can be on a node that is no holder. Repairs never fetched it. Such a node now sends it to the holders once they all lack the record.

**Cost:** three fields in a report that is sent every 200 ms. Nothing per event or run.
