# A quiet producer beside a flood

## Problem

- **Refusals.** A producer had to leave free about one second of what it offered. A refused client
  offers one request per 100 ms, so its reserve decayed, and it took the quiet producer's part within a second.
- **Latency.** Results leave in one order. With a saturated link in the simulation, a quiet producer's
  results took 2.1 s, although the backlog was far below its bound.

## Refusals

The reserve is now what the producer occupies, which only a release reduces. Every source derives that
from the commits of all sources, because a refused client moves to another source after 400 ms. The shares
are [in the metadata](bugs/latency/flood-accepted-after-source-restart.md), so a source that has restarted knows them too.

## Latency

| Option | Outcome |
| --- | --- |
| Refuse the flood while scoring lags | Not built. A refusal costs a backoff and a resend, and would hit the main job at every failover |
| Limit the unscored events of all producers | Not built. The backlog exists to absorb bursts, so the limit applies only while a quieter producer is active |
| A window of 80 or 100 ms of scoring, suspended when it falls to its minimum | With disks of 120 ms the flood got 68% and 49% of its unthrottled rate in the simulation |
| A target of twice the lowest recent latency | Passed the simulation. On a real, cold cluster the quiet producer's results still took 480 to 850 ms after 10 to 20 s |
| Twice the mean latency during each source's own periodic probe, at least 70 ms | A source measured the queues that the other filled, so the targets rose to 107 to 144 ms where empty queues took 11 ms |
| **Twice the lowest latency since the last two probes, which all sources start together, at least 60 ms** | Chosen |

The first real run fell from 276,000 to under 1,000 events/s, which no simulation showed. A throttled
Java client fails over and resends, and its abandoned requests still waited at the source. They are now
discarded with their call. A refused producer resends on the same call, so a waiting request that has been
committed meanwhile is answered without a share of the window ([simulation.md](simulation.md)).

Real processes: 10 processors, four producers that send `freight` rows without a limit, and one that sends
100 events/s. The machine's 32 cores had a load average of 40 from other work. One run: from 12 s after the
cold start on, the cluster delivered 2.0 to 2.75 million events/s. The quiet producer's worst latency per 2 s
was 98 to 145 ms, and it was never refused. In the first 12 s it was 218 to 630 ms.

## A flood that saturates a link

In `FloodTest`'s case of 300 kB/s, the quiet producer sends a tenth of what each flooding one gets. Each row
includes those above it.

| Change | Seeds above 200 ms |
| --- | --- |
| None | 18 of 40 |
| Compare the producers' peak rates. During a stall, a throttled flood no longer counted as one | 4 of 40 |
| A new driver does not hedge for 250 ms, or until its first round trip | 1 of 40 |
| Common probes, and 60 ms | 0 of 80 |
| That wait only after a handover, so that a takeover from a dead sink hedges as before | 1 of 120 |
| A flood starts at four times another's rate and ends at twice; a burst of the quiet producer had ended it | 0 of 300 |
| The window follows the recent peak of the scoring rate. With the mean, a slow start of a real quiet producer had cut 200,000 events/s to 60,000 | 0 of 300 |

The other three cases of `FloodTest` pass in 40 of 40 seeds.

Real processes, as in [overload.md](overload.md#admission), before the last row: 15 million events/s offered by
8 producers to 4 cores, and 100 events/s by one more, which was never refused. Its worst latency per second was
82 to 144 ms in 17 s of one run. In 90 s of another it exceeded 200 ms once, with 224 ms. Before that, in the flood's
first 3 and 7 s, it was up to 264 and 344 ms. The flood got 0.2 to 0.5 million events/s, against 0.67 without the quiet
producer. At a backlog bound of 256 MiB, on a busy machine, the flood was refused throughout 24 s, the quiet
producer never, and its results took at most 189 ms.

## A steady load beside a quiet producer

On separate machines, four producers of 75,000 events/s counted as flooding beside two of 500. With 20% packet loss on
the leading controller or on one source, as little as a quarter of the load was acknowledged, and its latency grew for as long as the
fault lasted. The window assumes the lowest latency, so any other latency lowered the rate, and with it the window.
Without a fault, each probe paused the acknowledgements for 40 to 80 ms.

| Option | Outcome |
| --- | --- |
| Do not count uncommitted events | Not built. A flood that saturates the link of the second copies queues only there |
| A target that follows the mean latency | Not built. A flood would raise its own target, as above |
| A token bucket at 1.25 times the rate scored while the window was not full; probes only under saturation | 50,700 results in the first row below. Another source's commits arrive in a burst after a stall, and the bucket was too small |
| A burst of 1 s during congestion, and the peak of the rate | Passed the simulation. A real cluster with jitter filled the window without a flood, learned no rate, and delayed the load for 6 s |
| Congestion means delayed requests, or twice the window | A real flood near the capacity delayed the quiet producer by 899 ms. In the simulation, a lower capacity delayed it by 1 to 3 s for all 12 s measured |
| A scoring queue that stands for 200 ms discards the tokens and lowers their rate | On a saturated link, stalls restarted that time: up to 6.8 s |
| **Stalls only suspend that time** | Chosen |

`SteadyLoadTest`, seed 1, with about 60,000 events offered in 6 s. A stall blocks one link for 200 ms.

| Results, and mean and worst acknowledgement in ms | No quiet producer | Before | Now |
| --- | --- | --- | --- |
| 20% of the messages from sources to controllers stall | 58,000, 139, 404 | 32,000, 492, 1,193 | 56,000, 164, 487 |
| 2% of one source's messages stall | 60,000, 42, 400 | 55,000, 47, 1,133 | 61,000, 26, 261 |
| No fault, disks of 40 ms | 61,000, 64, 86 | 61,000, 78, 279 | 60,000, 64, 86 |

In 8 seeds, the first row delivers 54,000 to 59,000. `FloodTest`'s case of 300 kB/s passes in 90 of 90 seeds, and
those of the second copies and of the backlog bound in 30 of 30.

Real processes, one run: 10 processors on 5 cores that other work shared, and four producers. At 200,000 events/s, their worst
acknowledgement per second was 87 to 154 ms alone and 69 to 158 ms beside a quiet producer, without a period. During two floods
of 6 million events/s, the quiet producer's results took 323 and 372 ms in the first second, and at most 190 ms in the other 33.
The faults were not repeated on separate machines.

## Limits

- A load that starts or rises by over a quarter during a fault is still throttled. So is one that moves to a source
  that had almost none of it, until that source has seen about a second without congestion.
- When the capacity falls suddenly below a sustained load, the quiet producer waits longer than without the exemption.
  In 8 seeds, a fall to 43% cost up to 1.2 s instead of 0.5 s, within the first 3 s. A fall to 21% cost up to 3.3 s instead of 1.2 s, within 6 s.
- A subscriber that reads more slowly than the flood is scored still sees the quiet producer's results late.
- A producer's first event, or its first after 5 s, waits behind what a flood has already committed.
- A flood that suddenly saturates a link shared by both sinks can cause handovers. In 9 of 40 seeds, the quiet
  producer's results took 0.2 to 0.7 s during the flood's first 3 s, which `FloodTest` does not check.
- With 48 flooding producers on 4 cores, the quiet producer's results exceeded 200 ms in 8 of 20 s, and it was refused
  19 times, because floods that changed their source filled its queue. Busy producers now leave an eighth of that
  queue free; the run was not repeated.

## Credits replace the throttles

The sections above describe 0.3.0: six classes of 739 lines that classified producers, kept two windows and a token bucket, and probed on the
driving sink's clock. Each had been added for a failure of the previous one. They are replaced by one limit at the sinks (`CreditWindow`), which
sources take gradually (`CreditBalance`), and start-time fair queueing. That gives the shares of deficit round robin without a quantum, which would have had to suit
requests of 100 bytes and of 4 MiB. No producer is classified.

Each row includes those above it. The figures are the quiet producer's worst latency in `FloodTest`'s six timed cases, whose limit is 200 ms.

| Window | Outcome |
| --- | --- |
| 100 ms times the highest rate sample, where a sample is a commit's queue divided by its latency. Twice the lowest recent latency if that is more | 213 to 2,778 ms. In a model, the window stayed at its maximum of 1 s: after a drain, one commit filled it again, so no short latency was ever sampled |
| The limit falls by half of what is scored, and a drain ends only with the next commit | 206 to 2,808 ms. A queue still raised the lowest latency, and so the window |
| The base latency rises only by a drained window's sample | 224 to 2,735 ms. A small run after a drain gave a rate up to 20 times the capacity |
| The peak of a mean rate over 250 ms | All pass. In 60 further runs, 7 had 202 to 228 ms |
| 80 ms | 1 of 60, with 208 ms; none once the simulation ran the real producer |
| Replies go to both sinks, which halves the capacity of the cases' shared link | 4 of 20 falls of the capacity had 0.3 to 2.5 s. Many runs shared the link and finished together, and 400 ms without a result counted as an outage |
| A new reply counts as progress. A sparse request may overdraw the credit. Two sources use `handoff` | All pass, and 60 of 60 |

- **A fixed delay above the window** must not lower the rate, and no stationary rule can tell it from a queue. So a window that is full and slow is
  drained to a quarter, and the next commit's latency becomes the base. The first version compared the limit with a quarter of the current window, which fell
  as fast as the limit did: with a delay of 250 ms, the rate fell for 5 s, to almost 0.
- **A floor of 4 micro-batches** made a request wait 56 ms at the start of a cluster with tiny micro-batches, against a limit of 50. 16 were 128 ms of the slowest link of the tests.
- **Uncommitted events** do not count against the window, as a slow commit would then lower the rate. A source instead takes the unused credit over 25 ms.

### Limits

- A flood that saturates the link of the copies queues there, up to the 32 MiB of uncommitted runs: 250 ms at 1 Gbit/s.
- When scoring suddenly takes over 80 ms without any queue, the rate falls for the few seconds until the base latency is measured.
- Shares are equal among the producers of one source, not across sources.

## The queue of the copies

`FloodTest`'s case of 2 MB/s for all messages of the sources failed with 244 ms during the work on [source weights](source-weights.md). After further changes,
among them [the penalties of holders](run-bookkeeping.md#the-end-of-a-penalty), its seed has 92 ms, but 2 of 39 seeds exceed the limit of 200, with 207 and 220.
Each row removes or changes only what it names. The figures are the quiet producer's worst latency in ms, as the mean and the maximum of the seeds, in the deterministic simulation.

| Variant | Seeds 1 to 12 | Seeds 13 to 36 |
| --- | --- | --- |
| Unchanged | 130, 181 | 148, 220 |
| Producers never hedge | 119, 179 | |
| Copies are hedged only from a silent target | 124, 164 | |
| Both | | 103, 154 |
| All unsynced events count against the credit, not only those beyond their mean | 143, 194 | |
| The local disk does not count in the copies' baseline latency | | 125, 236 |

In the slow seeds, the acknowledgement alone takes 100 to 150 ms. A trace of one had three floods on the quiet producer's source, with their whole windows, about 45 kB, in the queue of the copies.
The credit did not bind, because the order was short. The copies get a sixth of the link whenever all six bulk connections are busy, and records finish in order, so the quiet producer waits for that queue.

**Wrong guess:** that floods which hedge to the other source and return cause the delay. In 29 of the 39 seeds no producer hedges in the measured interval, and those reach 195 ms. The two failed seeds had 11 hedges and 1.

Nothing was changed. The rows without hedges only bound the gain, because a slow link is left to the hedges. The last row ([patch](../experiments/overload/remote-copy-baseline.patch)) cuts the hedged copies from 37 to 5 per run,
but not the tail, and was not tried under faults. A margin needs a limit on the queue of the copies that a slow disk or a distant zone does not turn into a lower rate, or records that finish out of order across producers.

## A window of at most 200 ms

With 8 sources the credit window was 240 ms of the peak rate, and a flood's runs were 30 ms apart. Beside a flood on a saturated link, a quiet producer's worst latency was 291 to 387 ms in 12 simulated runs,
with and without [early dispatch](early-dispatch.md). Two of them exceeded the test's limit, which is 240 ms above the latency without the flood. The window's size alone explains that.

Both now grow only up to five sources: 200 ms, and runs of 25 ms. Eight seeds then gave 228 to 315 ms, all within that limit, and the overload tests still keep their output. That is still above the 200 ms of P7.
The cost is that a throttled cluster of six or more sources admits less than its peak rate once a commit takes 145 ms to give results, instead of 170 ([the formula](separate-machines.md#the-users-load)).
