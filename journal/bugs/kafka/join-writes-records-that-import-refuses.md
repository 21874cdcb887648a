# The join wrote records that the import refuses

- **Found by:** an independent model tester.
- **Symptom:** With the stream as a feature, the join wrote an event without any other value. A process without an input partition kept the old label words after a job update. Each stopped the labelled import.
- **Cause:** The join had its own shortcut for featureless events, and applied it when it read the event. It refreshed the job only after a poll with input records.
- **Fix:** `OutputEncoder` decodes each labelled event with the import's decoder and the current job before it is written. That also catches a waiting event that an update has made invalid. Every poll with records refreshes the job, and each write follows a barrier record.
- **Test:** `JoinFormatTest.dropsAnEventWhoseOnlyFeatureValueIsItsStream` and `reportsAWaitingEventThatAJobUpdateHasMadeInvalid`; `JoinInputTest.followsAJobUpdateWithoutAFurtherInputRecord`.
- **Cost:** One more decoding per labelled event. An idle join requests the job a few times per second, and writes nothing while the cluster is down.
