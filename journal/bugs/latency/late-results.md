# Results are later than 200 ms in some faults and starts (open)

- **Found by:** the runs in [fault-matrix.md](../../fault-matrix.md), [scale.md](../../scale.md), [start-time.md](../../start-time.md) and [membership.md](../../membership.md).
- **Attempt:** The simulation did not reproduce the source's faults. With 3 and 8 sources, a round trip of 2 ms and 1,000 events/s per source, a quiet producer stayed within 200 ms
  while one source's link had a twentieth of its bandwidth, or a retransmission stall on 1% of its messages.
- **Reproduction:** It needs links with little spare capacity, or several sources that pause. At 12,000 events/s, the worst latency in seeds 1 to 4 was 230 to 560 ms when one of three sources lost its link's
  bandwidth, and 260 to 570 ms when four of eight sources paused for 50 of every 200 ms. One such source of eight cost nothing. Nodes that are 40 times slower, a model of uncompiled code, gave 830 to 900 ms.
- **Fix:** None. [Equal parts of the credit](overload-with-many-sources.md) did not help in any of the three. The figures from separate machines were not measured again.
- **Test:** `LateResultsTest`, as expected failures. For a resize, added sinks that are 40 times slower give 722 ms, and fast ones stay within 200 ms. That real resizes have this cause is an inference.
