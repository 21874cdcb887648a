# `run --label-delay N` trained on labels too early

- **Found by:** an independent model tester (files).
- **Symptom:** With a delay of 400, the label of event 499 changed the prediction of event 500.
- **Cause:** Every label of a micro-batch was due N events after the batch's first event.
- **Fix:** It is due N events after its own event.
- **Test:** `RunCommandTest.countsADelayInEventsFromEachLabelsOwnEvent`.
- **Cost:** Figures of runs with a delay in events change slightly.
