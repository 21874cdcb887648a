# A join that waited for its cluster reported that it was healthy

- **Found by:** an independent model tester (review of the Kafka fixes).
- **Symptom:** After the documented move to a new cluster, the join wrote 0 of 100 events, and `/health` answered 200.
- **Cause:** Since [bug-join-ignores-job-update.md](join-ignores-job-update.md), the join needs its cluster. Its probe asked only Kafka, and the steps of a move omitted the join.
- **Fix:** The probe fetches the job too, and a move restarts the join with the new `--config`. Continuing with the last known job was rejected: a join that is only cut off would miss an update, and drop valid events.
- **Test:** `MoveCases.reportsAJoinAsUnhealthyWhoseClusterHasStopped`.
- **Cost:** One request per second with `--http-address`. The join's lag has no value while its cluster is down.
