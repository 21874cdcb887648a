# A quiet producer beside a flood

## Problem

- **Refusals.** A producer had to leave free about one second of what it offered. A refused client
  offers one request per 100 ms, so its reserve decayed, and it took the quiet producer's part within a second.
- **Latency.** Results leave in one order. With a saturated link in the simulation, a quiet producer's
  results took 2.1 s, although the backlog was far below its bound.

## Refusals

The reserve is now what the producer occupies, which only a release reduces. Every source derives that
from the commits of all sources, because a refused client moves to another source after 400 ms. A source
that has restarted knows nothing of earlier commits, so there a flood can take half of what is free, once.

## Latency

| Option | Outcome |
| --- | --- |
| Refuse the flood while scoring lags | Not built. A refusal costs a backoff and a resend, and would hit the main job at every failover |
| Limit the unscored events of all producers | Not built. The backlog exists to absorb bursts, so the limit applies only while a quieter producer is active |
| A window of 80 or 100 ms of scoring, suspended when it falls to its minimum | With disks of 120 ms the flood got 68% and 49% of its unthrottled rate in the simulation |
| A target of twice the lowest recent latency | Passed the simulation. On a real, cold cluster the quiet producer's results still took 480 to 850 ms after 10 to 20 s |
| **Twice the mean latency during a periodic probe, at least 70 ms** | Chosen |

The first real run fell from 276,000 to under 1,000 events/s, which no simulation showed. A throttled
Java client fails over and resends, and its abandoned requests still waited at the source. They are now
discarded with their call. A refused producer resends on the same call, so a waiting request that has been
committed meanwhile is answered without a share of the window ([simulation.md](simulation.md)).

Real processes: 10 processors, four producers that send `freight` rows without a limit, and one that sends
100 events/s. The machine's 32 cores had a load average of 40 from other work. One run: from 12 s after the
cold start on, the cluster delivered 2.0 to 2.75 million events/s. The quiet producer's worst latency per 2 s
was 98 to 145 ms, and it was never refused. In the first 12 s it was 218 to 630 ms.

## Limits

- A subscriber that reads more slowly than the flood is scored still sees the quiet producer's results late.
- A producer's first event, or its first after 5 s, waits behind what a flood has already committed.
- A flood that suddenly saturates a link shared by both sinks stops output for up to 1 s, because each new driver
  hedges before it has measured a round trip. In 18 of 40 seeds of `FloodTest`'s 300 kB/s case, the quiet
  producer's results took 0.2 to 1.2 s between 3 and 6 s after the start. While throttling ended after 500 ms
  without a result, not after 2 s, they took 2.0 to 4.4 s in 5 of 10 seeds.
