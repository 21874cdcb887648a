# Imports that started together with `--from TIME` fenced each other for ever

- **Found by:** an independent model tester (review of the Kafka fixes).
- **Symptom:** On a transactional topic with 400,000 earlier records, three imports had not imported its one later record after 120 s.
- **Cause:** Since [bug-import-start.md](import-start.md), the lookup reads records. Each process ran it between opening the producer id and committing the origin. Another process fenced it meanwhile, and it repeated all three steps.
- **Fix:** A process looks up its start once, so a second attempt commits at once.
- **Test:** `ImportOptionCases.startsTwoProcessesWhoseLookupsOfATimeOverlap`.
- **Cost:** None.
