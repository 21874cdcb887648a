# A labelled event without features stopped the second import

- **Found by:** an independent model tester of edge cases.
- **Symptom:** The import of the labelled events exited at each start.
- **Cause:** The join validated an event without its label, and an import refuses a label whose features are all missing.
- **Fix:** The join validates such an event with a label. If that fails, it keeps the event without its JSON, so that it takes its result and its label, and counts it in `featureless_events`.
- **Test:** `JoinFormatTest.writesAnEventWithoutFeaturesOnlyOnRequest`.
- **Cost:** To train on such events, the join needs `--allow-labels-without-features` too. Events that an earlier release stored are written as before.
