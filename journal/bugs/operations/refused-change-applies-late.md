# A delayed attempt could apply a model change that was reported as refused

- **Found by** reading the journal.
- **Symptom:** after 1,024 further refusals, a delayed attempt of a refused import, rollback or freeze was ordered.
- **Cause:** the refused token was evicted without a trace.
- **Fix:** a refusal is kept with its position, and its eviction raises the least `min_batch` of a change. A refusal at the current position is evicted only beyond 65,536.
- **Test:** `DelayedCommandTest.refusedChangeIsNotOrderedAfterTheEvictionOfItsToken`.
- **Cost:** up to 1.3 MB of metadata. After 65,536 refusals without a micro-batch, changes fail until the next one.

## Calls that carry nothing that dates them

- **Found by** reading the journal, and shown by two expected failures of `DelayedCommandTest`.
- **Symptom:** a gRPC model change without `min_batch` applied again after 1,024 others. An `OpenProducer` that was 4,096 openings late restored a deleted id, and such a `CreateSubscription` without `min_creation_count` a deleted subscription.
- **Cause:** after its token's eviction, a repeat equals a new call. So bounded metadata must either refuse some new calls or obtain a date from the caller.
- **Fix for changes:** their tokens are never evicted. At 1,000,000, such a change is refused with a message that names `min_batch`.
- **Fix for creations:** the same, in `PermanentTokens`, with a limit of their own. Beyond it, such a call still returns an existing subscription. The sink marks the command, so
  stored commands keep their effect.
- **Fix for openings:** once a token is evicted, a new id needs the deletion epoch as its `expected_epoch`. The response to 0 names it, and every released client already repeats
  the call with the epoch of the response. A deletion raises that epoch, so no earlier attempt matches.
- **Test:** `DelayedCommandTest`, `LateModelChangeTest`.
- **Cost:** up to 8 MB of metadata for changes, and as much for creations. One more call for a new id, in a cluster that has deleted an id and has had 4,096 openings.
- **Remains:** an opening that was refused at the limit of
  ids can create its empty id that late.

## Job updates

- **Found by** an independent model tester, in this entry.
- **Symptom:** beyond the 1,000,000 tokens, a job update that was reported as refused applied after 1,024 further refusals.
- **Cause:** its request had no `min_batch`, so it was exempt from the limit.
- **Fix:** the request has that field, which the commands and the Java client set. From cluster version 6 on, the exemption is gone.
- **Test:** `DelayedCommandTest.refusedJobUpdateWithoutMinBatchIsNotOrderedOnceNoTokenCanBeKept`.
- **Cost:** one more call for each job update.
