# A backlog may not drain after an outage of the processors (open)

- **Found by:** one benchmark run, in which `lookahead` [never recovered](../../run-bookkeeping.md#open) at 6 million events/s. That rate was not run again for this entry; the [later runs](../../../docs/benchmarks.md#one-machine) recovered in 4.6 and 5.5 s.
- **Symptom:** In the simulation, with two sources, four producers, a load of 80% of a bottleneck, and 2.5 s without processors. The last row is a control:

| Bottleneck | Plan | Seeds | Seconds until nine tenths of the results take under 200 ms |
| --- | --- | --- | --- |
| All traffic, the processors' output or the sinks' input | `lookahead` | 24 | 8 to 28 |
| Each source's output | `lookahead` | 12 | 10 to 40, and over 40 in 3 |
| Each source's output | `handoff` | 12 | 8 to 26, and over 40 in 1 |
| Each source's output, without an outage | `lookahead` | 12 | 2 to 10 |

- **Cause,** from the traffic of two such runs: The sinks' backlog drains, and the rest waits at the producers. Those often leave one source idle while they saturate another, and repeated copies take part of the links. It is not specific to `lookahead`, and resembles [the failover of a few large producers](../../../docs/known-issues.md#time-limits). Whether the benchmark run had this cause is unknown.
- **Fix:** None. It needs a change of how producers choose their sources.
- **Test:** `OutageRecoveryTest`. The case of the sources' links is an expected failure.
