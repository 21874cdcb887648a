# Results are later than 200 ms in some faults and starts (open)

- **Found by:** the runs in [fault-matrix.md](fault-matrix.md), [scale.md](scale.md), [start-time.md](start-time.md) and [membership.md](membership.md).
- **Attempt:** The simulation did not reproduce the source's faults. With 3 and 8 sources, a round trip of 2 ms and 1,000 events/s per source, a quiet producer stayed within 200 ms
  while one source's link had a twentieth of its bandwidth, or a retransmission stall on 1% of its messages.
- **Fix and test:** None yet. The figures from separate machines were not measured again.
