# A quiet producer was charged for other producers' bytes

- **Found by:** an independent model tester (review of the core's fixes).
- **Symptom:** With the processors down and a flood of 40 features per event, a producer with 0.9 MB in the backlog was refused while 3.4 MB were free.
  After an upgrade with a backlog of one-event micro-batches, a new producer with 2.3 MB was refused while 4.4 MB were free.
- **Cause:** A producer's bytes were estimated as a fraction of the whole backlog. That fraction counted only results, although unscored payload can be most of the backlog.
  It also assumed that the events without a charge have the mean size of the others.
- **Fix:** `ProducerCharges` counts bytes: those of the payload until the checkpoint, and those of the results until they are consumed. Nothing is scaled.
- **Tests:** `BacklogShareTest.producerIsNotChargedForTheUnscoredPayloadOfAFlood`, `BacklogLimiterTest.chargesNoProducerForTheBacklogOfAnEarlierRelease`, `ProducerChargesTest`.
- **Cost:** A second queue of charges in the metadata, and a second update for each committed request; that was not timed.
- **Remains:** The producers that share a record share its packed size by their numbers of events. A snapshot of an earlier release names no producers,
  so a flood that it holds can take half of what is free once more after the upgrade.
