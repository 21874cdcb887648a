# An overload stops the output on very slow source links (open)

- **Found by:** the simulation. It was not tried on real processes.
- **Symptom:** With 4 sources on links of 100 kB/s, one producer gets about 300 results/s. Under 20 producers, there was no result from the 6th second to the run's end at the 22nd (P9).
  The refill from before [the equal parts of the credit](overload-with-many-sources.md) stops too. At 300 kB/s, the current one delivers a steady 2,200 results/s.
- **Cause,** inferred from the attempts below: The smallest window takes these links over 400 ms, so the sinks lift the limit as for an outage. The sources then queue copies of all waiting requests, which take the bandwidth of the pieces.
- **Fix:** In part. Since [a flood stays limited in an outage](scoring-stall-admits-flood.md), 17 of 24 seeds deliver 410 to 620 results/s, where 8 of 8 had stopped. For the others, a source needs a bound on the copies that wait for its link, which does not count those that wait for a disk.
- **Test:** `ScaledOverloadTest.anOverloadDoesNotStopTheOutputOnVerySlowLinks`, an expected failure.

| Attempted bound on a source's unsynced events | Outcome in 2 seeds |
| --- | --- |
| 8 micro-batches plus what it syncs in 500 ms | The output stops some seconds later |
| 2 micro-batches plus what it syncs in 200 ms | A steady 530 results/s. Not kept: by its formula, syncs of over 200 ms would shrink the bound to a few micro-batches, whatever the disks' throughput |
