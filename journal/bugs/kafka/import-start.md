# `--from TIME` and `--from latest` started too early

- **Found by:** independent model testers (Kafka; edge cases).
- **Symptom:** With transactions and event-time timestamps, `--from TIME` imported 900 events instead of 200. With an open transaction, `--from latest` imported 500 records that preceded its start.
- **Cause:** The broker's search by timestamp also matches markers and aborted records. `latest` was the last stable offset.
- **Fix:** The import reads committed records from the broker's answer until one has the timestamp. `latest` is the high watermark. Kafka's own consumers use the last stable offset, but the manual promises the next record, and an old transaction would make the import train on any amount of excluded data.
- **Test:** `ImportOptionCases.startsAtTheFirstCommittedRecordOfATimeDespiteLaterMarkers`, `startsAtTheNextRecordWhileATransactionIsOpen`.
- **Cost:** `--from TIME` reads up to its start, and waits for an open transaction there. `latest` omits what an open transaction wrote before the start.
