# Producers leave slow sources

## Problem

Results leave in one order, so each waits for the slowest source that has events. On noisy machines such a source kept most of its load ([scale.md](scale.md)).
A producer left it only when a request was 25 ms plus a factor of two late, and tried it again a second later, with events.

## Design

Each source measures itself, and publishes a latency and a weight in its commits. Producers get the weights in heartbeats, and compare them with a random threshold.

| Question | Chosen | Rejected, by reasoning unless figures follow |
| --- | --- | --- |
| Who decides? | The slow source sets one weight | Producers that each compare latencies: they all see the same figures, so they move together, and the rule exists in two languages |
| How does load move? | A fixed threshold per producer. A weight of 70 moves 30% of them, and the same ones return | The source tells single producers to move. That balances a few large producers better, but a producer that has hedged elsewhere would not learn that it must not return |
| How do figures travel? | In the commits, which every source applies anyway | Messages between all sources, which an idle cluster would pay for |
| How is an idle source measured? | A record of zeros of the typical size, committed without ranges, and only while some source is slow | An empty record, which a slow link passes at once |
| How are stalls measured? | By the delay of the role thread's polls, 200 times a second | By probes alone. A probe of 6 ms misses every second stall at a stalled share of 0.5, so an unloaded noisy source looks faster than a loaded quiet one |

A stall of length d adds d²/2 per second to the mean wait of a random arrival, and an event needs its source about eight times. So a stalled share of 0.5 adds up to 40 ms, and one pause of 30 ms adds 4.

## Figures

`NoisyClusterTest` simulates 16 sources, 8 sinks and 32 open-loop producers. Latencies are in ms. "Before" is three seeds of 4 s, and "after" two seeds of 3 s, with the weights and the credit by load as the only changes.
That version still timed the second copy, and used the median.

| Sources | Median before | After | p99.9 before | After | Their share of the load before | After |
| --- | --- | --- | --- | --- | --- | --- |
| None is noisy | 27 | | 44 | | | |
| Eight stall for half of the time | 34 | 27 | 91 | 63 | 0.25 | 0.03 |
| Four are persistently slow | 34 | 27 | 109 | 43 | 0.14 | 0.00 |

In the final version, together with the other changes of this release, one seed of 2 s gives a median of 27 and a p99.9 of 43 in all three rows, with no load on the noisy sources.
If all sources stall alike, no weight falls, and nothing is gained: 35 and 95, against 34 and 101 before.

Real processes ran once per build on 14 shared cores: 8 sources, 4 sinks, 16 producers, 100,000 events/s, without the optimizing compiler. The four stalled sources had weights of 10 to 30 and the others 100, and no result was wrong.
The machine was so busy that the median without stalls was 260 ms, and 410 for the earlier build, so these runs say nothing about latency.

### Stalled processes on an idle machine

`experiments/event-path/measure-stalls SEED 0.02` on an otherwise idle 32-core machine, with the builds alternating. The steal was below 0.1, and no result was wrong.
A cell has the median and the p99.9 in ms, and a heading has the share of the time for which each of its nodes is stopped.

| Build | Seed | None | Four sources, 0.5 | Every source, 0.25 | Every source, sink and controller, 0.25 |
| --- | --- | --- | --- | --- | --- |
| 0.4.0 (b5c4f279) | 1 | 35.9 / 59 | 50.7 / 137 | 65.0 / 171 | 87.7 / 201 |
| | 2 | 36.6 / 66 | 52.9 / 144 | 64.1 / 158 | 88.4 / 226 |
| | 3 | 35.4 / 98 | 51.9 / 139 | 62.8 / 168 | 79.2 / 193 |
| 6959aa86 | 1 | 34.0 / 58 | 38.1 / 64 | 58.3 / 154 | 77.9 / 247 |
| | 2 | 31.3 / 52 | 37.4 / 65 | 55.9 / **447** | 71.5 / 179 |
| | 3 | 32.0 / 53 | 37.2 / 60 | 53.1 / 141 | 66.6 / 179 |

6959aa86 also has [the cheaper event path](cheap-messages.md), so this is not the gain of the weights alone. Four stalled sources now add 4 to 6 ms to the median instead of 15 to 17.
If every source stalls, producers have no faster one: the median still rises by 21 to 25 ms instead of 27 to 29, and the worst p99.9 is higher than before. The cause of the 447 ms is unknown.

## Wrong guesses

- **The time from a run's close to its commit is the source's latency.** It includes the second copy, so a slow source makes its neighbour slow too. With three sources, one with a slow disk and one without producers, the latencies were 45, 35 and unknown,
  and the slow one kept a fifth of the load. Comparing with the fastest third instead of the median, and probes by the idle source, helped in some runs. In others the neighbour was marked first, and the third source then sent its copies to the slow one.
  Floods on a saturated link also moved the weights, and a quiet producer then waited up to 394 ms. The latency now has only the source's own sync, its commit and its stalls: 36 to 59 ms against 6 and 6, and the slow source has no load after 0.8 s.
  The price is that a slow link of a source is left to the hedges.
- **An idle source need only probe while another is clearly slower than itself.** One late probe raised its own latency from 7 to 20 ms, and it never probed again. It now probes every 500 ms while any source exceeds the margin of 10 ms.
- **A slow source as a better copy target than a sink.** With two sources, one of them stuttering, the producers left it, but the median was still 21 ms against 15. It now comes after the sinks.

While requests wait in a source's queue, only its stalls lower its weight. A flood would make any other source as slow, and each move repeats a window of requests.

## Credit

Each source took an equal part of the unused credit, so the source with the most load was throttled first. Its part is now its fraction of the recent events.
The earlier part remains the minimum, because a purely proportional one let an overloaded source throttle the others ([bug-overload-with-many-sources.md](bugs/latency/overload-with-many-sources.md)).

That minimum now counts the source's waiting calls. `FloodTest.burstsOfAQuietProducerDoNotWaitAtTheSource` had passed only because its seeds put at most two of four floods on the quiet producer's source.
With three there, half of the credit was divided by four, which was less than the quiet producer's rate, and it waited for up to 900 ms. The wrong guess was that the new heartbeats caused this: they only changed the random placement.
Counting only the calls that wait at that moment gave a source with one flood and the quiet producer a quarter, and still 299 ms. A call now counts by the part of its share that it uses. Seven of eight seeds then stayed
within 30 ms. In the eighth, the output dipped to 500 events/s, of which a fifth is no more than the quiet producer's rate.

`anOverloadUsesTheCapacityWithoutSpareCpu` turned out to pass by chance: three seeds gave 9,800 to 12,000 events/s without weights and with equal parts, against its limit of 10,000.
`CreditWindow` averaged the rate over the sink's active time, but took the length of that mean from a latency in wall time, which was six times longer. With both in active time, four seeds deliver 13,700 to 23,500 events/s in
the third and fourth second instead of 2,500 to 4,800, and a trace of one scored 35,000 a second afterwards. In three of the seeds the simulated subscriber then falls behind, as it does with [narrow stripes](bugs/latency/overload-without-spare-cpu.md).

## Open

Where a flood saturates a link that the sources share, a quiet producer's worst latency was 61 to 244 ms in ten seeds, and 82 to 205 with equal parts of the credit.
The floods' hedges between the sources seemed to be the cause, but [the queue of the copies is](fairness.md#the-queue-of-the-copies).
