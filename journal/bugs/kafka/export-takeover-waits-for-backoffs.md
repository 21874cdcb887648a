# A takeover among many exports took up to 40 s

- **Found by:** an independent model tester (Kafka connectors).
- **Symptom:** With 8 exports and one broker, no result was written for 4 minutes in which a process was killed or paused every few seconds. The output resumed 100 s after the last fault. No result was lost or repeated.
- **Cause:** Each of 8 writers fences 28 transactional ids, in one call of Kafka's admin client. That sends one id at a time to a broker, and waits for its exponential retry backoff of up to 1 s after each, also after a success.
  The call of a cancelled run continued too, and fenced the next writers.
- **Fix:** Each id has its own call, and they run concurrently.
- **Test:** `ExportSharingCases.fencesTheIdsOfEightWritersWithoutABackoffBetweenThem`. On 4 busy cores, a kill of one of 8 exports delayed results by 30 s before the fix, and by 4 to 7 s after it.
- **Cost:** One coordinator lookup per id instead of one per takeover.
