# One valid event stopped the join at every start

- **Found by:** an independent model tester (review of the Kafka fixes).
- **Symptom:** The job's label column was `late`, and an event also had an object named `label`. The import scored it. The join wrote none of 20 events, and exited twice, although it had `--skip-invalid`.
- **Cause:** The join omits every field that has a name of the label, but skipped only the first token of its value. The event was in the state by then.
- **Fix:** It skips the whole value, so a join with such a state continues.
- **Test:** `JoinFormatTest.omitsAnObjectThatHasAnEarlierNameOfTheLabel`.
- **Cost:** None.
