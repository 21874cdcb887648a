# A refused flood was accepted again after each restart of a source

- **Found by:** an independent model tester (core).
- **Symptom:** With nothing consumed, a flood occupied 75, 87, 94, 97 and 98% of the bound after 0 to 4 restarts of a source. Two rolling restarts thus removed the quiet producers' reserve.
- **Cause:** The shares were in the source's memory, and counted only the commits that the process had applied.
- **Fix:** They are part of the metadata (`ProducerCharges`), and so of every snapshot. Events that an earlier release ordered are charged to no producer.
- **Test:** `BacklogShareTest.floodStaysRefusedAfterTheSourcesRestart`.
- **Cost:** A snapshot has up to twice 8,192 charges, each with its producer id. Controllers and sinks now also update two hash tables for each committed request; that was not timed.
