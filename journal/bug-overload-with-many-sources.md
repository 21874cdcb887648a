# Overload and floods with 4 and 8 sources

- **Found by:** the runs on separate machines ([scale.md](scale.md)), and then the simulation with rate-limited links and a round trip of 6 ms.
- **Symptom:** With saturated links of 4 sources, the output fell from 13,600 events/s under 20 producers to 9,600 under 60 and 3,000 under 120 (P9).
  With saturated links of the processors and 60 producers, a quiet one's results took 557 ms with 4 sources and 705 ms with 8, against about 110 ms (P7).
- **Probable cause:** `CreditBalance` does not count uncommitted events. Each source takes all unused credit every 25 ms until its commits return, so the sources overshoot the window,
  and their copies and hedges take the bandwidth of the pieces. The simulated links are 100 times slower than the real ones and the byte limits are not scaled, so the simulation overstates the fall.
- **Attempts:** A refill time in proportion to the sources gave 3,600 events/s under 120 producers. Also subtracting a source's uncommitted events, times the number of sources,
  gave 12,400, against 15,600 under 20 producers, and 298 ms for the quiet producer. With two sources and disks of 120 ms, that variant delivered 1,002 events/s instead of 16,363, so neither was kept.
  Next to try: count only the uncommitted events beyond the commit rate times the lowest commit latency.
- **Fix:** None.
- **Test:** `ScaledOverloadTest`, as expected failures.
