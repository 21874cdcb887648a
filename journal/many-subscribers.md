# A thousand filtered subscribers

**Problem.** Results go to hundreds of depots, and the goal is 1,000 filtered subscribers at 1.5 million events/s with a p99.9 of at most 200 ms.
Reading the code showed these limits, before any measurement:

- A filtered call reserved 1 MiB, so the largest default heap admitted 765.
- A scan ended for all its subscribers as soon as one of them was full, and lagging subscribers had the first claim on all three scan slots.
- The filter index was rebuilt whenever the set of scanned calls changed.
- The role thread checked every call each 2 ms, and serialized every response.
- Each commit at the lowest position made every node iterate over all subscriptions. Subscribers of one scan all have the same position.
- The Java client built a protobuf message for each run of consecutive offsets, which under a filter is nearly each row.

## Roofline

For one sink, 1,000 subscribers with their own connections, and 1.5 million `freight` results/s:

| Work | Rate | Floor | Cores |
| --- | --- | --- | --- |
| Partitioning: one lookup and 44 bytes per result | 1.5 million/s | About 40 ns, the time of a scan without matches | 0.06 |
| Responses, at one per subscriber and 20 ms | 50,000/s | About 10 µs, the `writev` alone | 0.5 |
| Commits, at one per subscriber and 100 ms | 5,000/s | A unary call, about 50 µs | 0.25 |
| Bytes to subscribers | 66 MB/s | | |

So the messages cost more than the rows, and the interval between responses is the only large lever: the system call is half of a response's 22 µs on the API threads.

## Decisions

| Question | Choice | Rejected |
| --- | --- | --- |
| Interval | 5 ms plus 30 µs per filtered call, which bounds a sink at 33,000 responses/s. A few shards get a quarter of the former 20 ms | A constant: either too many messages for 1,000, or needless latency for 8 |
| Memory | A call is ready while under 8 KiB of its responses are unsent, and a response is at most a sixteenth of the free pool. gRPC reports no byte count, but with a ready threshold of 1 it reports an empty queue | A buffer per call that grows to a fraction of the pool: subscribers that stall one after another would empty it after about 130. Ending stalled calls: gRPC sends the status after the queued data, so it frees nothing |
| Calls without a filter | Keep their reservation, because a response has at least one whole micro-batch | One pool for both, in which a few stalled calls could block all others |
| Admission | At the first response, which shows the kind of the call. The limit for filters does not depend on the heap, so both sinks have the same | A provisional 4 MiB per new call, which made a burst of opens retry |
| Slow subscribers | They leave the periodic scan, and a full query stops alone | |
| Empty responses | Every 200 ms instead of after every scan, if the client accepts that and there is one sink pair | For all clients: those of 0.3.0 leave a sink after 140 ms of silence |
| Failover | Both sinks still send, so a kill needs no action | Notices for dense filters. They would halve a shard's 88 bytes per result, but need a second fetch rule, since scans are further apart than the fetch delay. Not built |
| Commits | 150 ms apart, spread over the sinks, and repeated after 100 ms instead of 20. The lowest position comes from a sorted multiset | 250 ms: from 200 ms on, the sinks would search for each subscription's next match, which also enters the log |
| Writing | One thread serializes the filtered responses, and another those to commits and listings | |

## What each change gained

These runs shared 32 cores with other work, at a load average of 50 to 120, so they are CPU times, not latencies.
`experiments/subscriptions/ScanCost.java` times a scan of 50,000 results; the figures are the last two of four rounds.

| Scan, ns per result | 1,000 filters | 1 filter | 8 shards |
| --- | --- | --- | --- |
| A `HashMap` of names, and a list of rows per query that is gathered at the end | 398; 328 | 56; 54 | 173; 160 |
| A flat table of names, and a counting sort into shared columns | 205; 231 | 43; 35 | 158; 113 |

The lookup's share of the samples fell from 17.8% of 4,007 to 13.2% of 2,948, and the rest of the gain is the sort.

- A filtered Java subscriber ran its timer work every 10 ms, which was 13% of the samples of a process with 1,000. At 50 ms it is 5% with 300.
- Listing 1,000 subscriptions was 17% of a sink's samples, all on the role thread, while `bench` deleted them: each creation and deletion lists first. 12 of the 17 points were serialization, which now runs elsewhere.
- While a sink was down, 300 subscribers spent a quarter of their I/O threads' time on dialing it every 100 ms. They now dial every 500 ms while its peer serves them.
- With 1,000 nearly idle subscribers, at 300 events/s, advancing and applying their positions was about a quarter of a role thread's 0.36 cores. One command for many positions would need a new rule in the log, and was not built.

## Figures

`experiments/subscriptions/measure` on an otherwise idle 32-core AMD EPYC virtual machine with an ext-family file system: 10 processors, 2 sources, 2 sinks, default heaps, no TLS, and
1.5 million `freight` events/s with a label share of 2%. Each row is one run of 10 to 24 s, after a warm-up of 15 or 20 s. No result was wrong or missing.

| Subscribers | Fault | Median, ms | p99.9, ms | Maximum, ms | p99.9 without a filter, ms | Both sinks, cores | `bench`, cores |
| --- | --- | --- | --- | --- | --- | --- | --- |
| None with a filter | | | | | 34 | 1.05 | 0.97 |
| 8 shards | | 24 | 61 | 80 | 41 | 1.81 | 1.81 |
| 1,000 | | 48 | 82 | 95 | 42 | 4.50 | 7.44 |
| 1,000 | The busiest, with 30% of the events, is slow and not timed | 48 | 97 | 116 | 57 | 5.69 | 7.45 |
| 1,000 | A sink is killed | 53 | 114 | 156 | 59 | 3.03 | 6.38 |
| 1,000 | A sink is killed, and restarted 8 s later | 61 | 184 | 257 | 175 | 5.57 | 7.62 |

The last run's maximum came at the kill, and its cores waited 153 s in total for the host during it and the first row, against 7 s for each other pair of runs. It was repeated twice, for 30 s and with the restart after 10:

| Build | Host | Median, ms | p99.9, ms | Maximum, ms | p99.9 without a filter, ms | Both sinks, cores | `bench`, cores |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 4e65d2ec | Noisy: the run before it had a steal of 3.6 | 73 | **227** | 274 | 184 | 5.22 | 6.73 |
| f9aa5163 | A steal of 0.01 | 51 | 145 | 190 | 109 | 4.39 | 5.48 |

Both maxima came 0.1 s after the kill. So the limit is met on a quiet host, and the restart is not what endangers it.
The run with a slow subscriber has the same median as the one without, and a p99.9 that is 15 ms higher; its sinks also write every result to disk.

Of the 7.4 cores of `bench`, the Java client's I/O threads take 3.5, the polling threads 2.25, and the comparison 0.26. A sink's API threads take 1.1 cores, its workers 0.5, its role thread 0.4, and the writer 0.13.
That is about 1.7 cores more than without filters, and twice the roofline. The scan takes about 280 ns per result there, so its one thread would saturate near 3.5 million events/s with 1,000 filters. Dividing it among workers is the next step.

## Wrong guesses

- **"The scan costs about 120 ns per result."** The first version took three times that, in cache misses: five for a lookup, and six for each gathered row. At 1.5 million/s its one thread would have been 60% busy.
- **Serving lagging subscribers in turn** is fair, but scans at equal speeds never meet. Thirty subscribers at different offsets would each get a fifth of the input rate, and fall behind for good. One scan now always starts at the lowest offset.
- **Sharing a catch-up scan with every cursor that it covers** let a slow first cursor hold another at the end of each scan. `ScanSchedulerTest` found that. A cursor in the second half now stays out.
