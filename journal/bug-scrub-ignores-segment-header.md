# The scrub left a file that the next start could not read

- **Found by:** an independent model tester (review of the data path).
- **Symptom:** After damage to the first 8 KiB of a result file, the scrub repaired one record and `ecstream_under_replicated_events` was 0. The next start recovered no record of that file, so the loss of the other sink's disk lost them.
- **Cause:** Recovery takes a segment's generation from its header or its first record. Reads use the generation in memory, so the scrub saw the other records as intact.
- **Fix:** `HeaderRepair` verifies the header of a segment that is read, at most every 10 s, and rewrites a damaged one. Taking the generation from any intact record was rejected, since a value could then pass as a record.
- **Test:** `RepairProgressTest.scrubRepairsASegmentWithoutItsHeadersAndFirstRecord`.
- **Cost:** One read of 4 KiB per segment and pass. If the disk refuses the rewrite, `EcstreamDiskFailing` fires, but the records count as copies until the next start.
