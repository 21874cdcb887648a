# Two model changes of a wide job stopped all checkpoints

- **Found by:** an independent model tester.
- **Symptom:** With 16,384 features, a freeze and an unfreeze that finished together stopped the release of input for good. Every node stayed healthy, and a restart did not help.
- **Cause:** A checkpoint carried up to 2 MiB of versions beside its own model, and a command was limited to 2 MiB. The sink ignored that refusal.
- **Fix:** A command may have 3 MiB, which controllers of every release accept. The tracker derives its bound from that limit and the model's size. The versions are only in a sink's memory, so a stuck cluster recovers when its sinks restart with the fix.
- **Test:** `WideCheckpointTest`.
- **Not chosen:** trimming the versions to the old limit, which would drop one that the history has space for.
