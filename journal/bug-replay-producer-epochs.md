# `replay` could not describe a restarted or older producer

- **Found by:** an independent model tester (files).
- **Symptom:** Correct results failed under every `--input-epoch` after the documented restart for an added category, and with `--model` for a producer from before that model.
- **Cause:** A file had one epoch, and with `--model` no earlier job was known.
- **Fix:** `--input-epoch FILE=0,1@COUNT` gives an epoch per range of events, and `--earlier-job` supplies a job from before the model. Inferring the restart was rejected: a new weight is 0, so both readings give the same prediction and differ only in training, and each labelled row would fork the replay. A job that is not given cannot be inferred at all.
- **Test:** `ReplayCommandTest.followsAProducerThatRestartsUnderALaterJob` and `takesTheJobOfAProducerFromBeforeTheModel`.
- **Cost:** The user must keep the count that the restarted `produce` printed.
