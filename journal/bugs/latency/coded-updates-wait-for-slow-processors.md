# Coded updates waited for slow processors one by one

- **Found by:** the seeded simulation (general seed 3449, and seed 1409 of processor faults).
- **Symptom:** Under `plan=coded`, acknowledgements paused for 50 and 331 ms (P5), while the output continued at about a tenth of its rate.
- **Cause:** A processor that returns lacks the pieces of up to 64 micro-batches in flight. If r others fail or become slow at that moment, each of these needs a slow processor's reply.
  A sink sends each model only after the previous update, and fetched labelled rows only for the attempt whose gradient had timed out. So the slow round trips of about 10 ms were sequential,
  and each was too short for a hedge. The credit window filled. [The change of the credit](overload-with-many-sources.md) let the order exceed it by 22 events, which lengthened the pause.
- **Fix:** One late gradient makes the sink fetch the rows of every coded attempt in flight. The update chain then runs ahead, and the round trips overlap.
  With the fix enabled only from the fault on, seed 1409's backlog was gone after 50 ms.
- **Failed attempt:** Fetching only for attempts with manifests stopped the output permanently if the late attempt was an unanswered hedge (seed 13 on shared hosts).
- **Cost:** After a late gradient, the holders send and the sinks train the labelled rows of the whole window. The code is on the event path, but runs only then.
- **Test:** `SimulationTest.acknowledgementsHaveNoPauseThroughProcessorFaultsUnderTheCodedPlan`, and the two cases on training rows in `HedgingTest`.
