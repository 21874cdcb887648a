# The scrub left a file that the next start could not read

- **Found by:** an independent model tester (review of the data path).
- **Symptom:** After damage to the first 8 KiB of a result file, the scrub repaired one record and `ecstream_under_replicated_events` was 0. The next start recovered no record of that file, so the loss of the other sink's disk lost them.
- **Cause:** Recovery takes a segment's generation from its header or its first record. Reads use the generation in memory, so the scrub saw the other records as intact.
- **Fix:** `HeaderRepair` verifies the header of a segment that is read, at most every 10 s, and rewrites a damaged one. Taking the generation from any intact record was rejected, since a value could then pass as a record.
- **Test:** `RepairProgressTest.scrubRepairsASegmentWithoutItsHeadersAndFirstRecord`.
- **Cost:** One read of 4 KiB per segment and pass.

## A rewrite that fails

- **Found by:** an independent model tester (review of this fix); reproduced in the simulation.
- **Symptom:** With an unreadable first sector and a damaged first record, the segment's other records still counted as copies. A restart and the loss of the other disk lost them.
- **Cause:** The outcome of the rewrite was ignored.
- **Fix:** From a failed check until a verified rewrite, the segment's records are not *recoverable*, and count as no copy. Results are written again from the value that was read, and payload is fetched from the other holder.
- **Rejected:** Failing their reads. That is shorter, but makes a last copy that is still readable unavailable.
- **Test:** `LostSegmentHeaderTest`.
- **Cost:** None without damage. A record that the scrub read before the check ended waits for the next pass.
