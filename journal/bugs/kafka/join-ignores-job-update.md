# A running join kept the job of its start

- **Found by:** an independent model tester of the Kafka connectors.
- **Symptom:** After an update had removed a feature, the join sent 100 of 100 valid events to its dead-letter topic.
- **Cause:** It fetched the job once.
- **Fix:** After each poll with input records, `JobTracker` fetches the latest job, as the import does. A periodic check was rejected: after a renamed stream column, the records in between would be valid and never match.
- **Test:** `JoinInputCases.followsAJobUpdate` and `JoinFormatTest.followsRenamedColumns`.
- **Cost:** One call to the cluster per poll, which the threads share. The join reads no input while the cluster is down.
