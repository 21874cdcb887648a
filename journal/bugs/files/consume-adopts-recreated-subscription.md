# `consume` continued with a subscription that was created again

- **Found by:** an independent model tester (Kafka connectors and `consume`).
- **Symptom:** While `consume` was paused, its output was renamed, and its subscription deleted and created again. In 3 of 3 runs, it then wrote all 500 rows again without an error. With `--at-end`, it would skip rows.
- **Cause:** Each rotation opens a new subscriber by the subscription's name, and only an open subscriber is bound to a creation token.
- **Fix:** After opening a subscriber, `ConsumeCommand` compares the subscription's creation token with that at the command's start, and exits 1 if they differ.
- **Test:** `ConsumeCommandTest.failsIfTheSubscriptionIsCreatedAgainDuringARotation`.
- **Cost:** One more listing of the subscriptions at the start of `consume --output` and at each rotation.
