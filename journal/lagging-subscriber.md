# An overload leaves the subscriber behind (partly fixed)

The remaining cause was [the sink's role thread](bugs/latency/overload-starves-lagging-subscriber.md), and not the disk.

## Problem

[One run](cheap-messages.md#other-loads) at 8 million events/s delivered 3.8 million, and refused 126 million events, while another sustained that rate (P9).
The suspects were the sinks' syncs of results, runs that are dispatched twice, and records that are read back from disk.

## The loop

The credit bounds the events without results, so only retained *results* can fill the backlog and cause refusals. The subscriber must therefore have been the slow part.

1. Once it lags by 500 ms, or by half of a sink's memory for results, it is served from disk.
2. Each of its four stripes read one block of 8,192 offsets at a time, with one disk operation per micro-batch. That is 32,768 results per round trip: 4 million/s at the 8 ms of a busy disk.
3. That is below the input rate, so the lag grows. The results' writes also take a quarter more of the same disk, which raises its latency.

This follows from the code and the figures. A run of the old build that was to confirm it timed out on a host that withheld 14 cores.

## Changes

- `ReadAhead` keeps the disk ahead of each call by what the call has passed recently, so a slow subscriber takes little memory. All calls share an eighth of the memory for results, and an unused read expires after 1 s.
- `ReadQueue` reads adjacent records with one operation of up to 248 KB, instead of about 17 per block. If that fails, it reads them one by one.

`LaggingSubscriberTest` reads 4 s of input within 2 s from a disk with a latency of 100 ms, where one read at a time would need 30 s.

## Measurements

One run each on an otherwise idle 32-core machine, with `freight` rows, label share 0.02 and every result right. **The read-ahead covered 100 ms in all of them.**

`experiments/overload/measure` with 16 producers, no failed processor and no steal. Its subscriber, checker and generator share the cores. The build's window had 2,048 micro-batches and twice the bytes, which only the first row could use. Million events/s:

| Sources, sinks, processors | Offered | 6 | 7 | 8 | 9 | 9.6 | 14, for 4 s | 14, after that |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 2, 2, 160 | Received | 6.0 | | 7.3 | 6.1 | 5.3 | 4.6 | 4.3 |
| | Committed | 6.0 | | 7.5 | 8.0 | 8.7 | 8.4 | 9.1 |
| 8, 4, 100 | Received | 6.0 | 6.9 | 5.7 | | | 5.8 | 7.3 |
| | Committed | 6.0 | 7.0 | 6.8 | | | 6.3 | 7.4 |

**So P9 is still missed with two sinks.** The commits keep the highest rate, and the subscriber gets half of it. A quiet producer's results wait behind that lag: 10 s in the first row and 1.8 s in the second (P7). Four sources were not run.

At 9.1 million events/s, the payload and the results need all of this disk's 2 GB/s. The rate of a read-ahead can grow only while the disk's latency is below the time that it covers, so that is now 400 ms. [That did not remove the lag](#with-the-read-ahead-of-400-ms).
The other suspect is the subscriber's threads, which compete with the flood for cores. `experiments/event-path/diagnose` tells the two apart.
If neither is enough, the sinks must lower the credit while a connected subscriber falls behind for lack of their own disk's bandwidth.

With `diagnose`, 2 sources and 2 sinks:

| Run | Processors | Steal | Outcome |
| --- | --- | --- | --- |
| `lookahead` at 6 million/s, all processors paused for 2.5 s | 100 | 0.0 | Recovered in 5.9 s, against a limit of 5. The backlog drained at 9.3 million/s, and 2,746 of its 170,000 micro-batches were hedged |
| The same, before [the changes to the hedges](hedge-bursts.md) | 80 | 11 | The host's capacity was below the load. The output was 4.2 to 5.2 million/s both before the pause and after it |
| 11 million/s offered | 80 | 14 | A steady 2.5 to 3.4 million/s, without a lag of the subscriber |
| 11 million/s offered to 8 sources and 4 sinks | 80 | 0.0 | 6.7 million/s. The subscriber fell up to 6 million results behind the sinks, and caught up each time |
| TLS at 6 million/s | 80 | 0.2 | See below |
| 11 million/s offered, with the two windows alternating | 200 | 0.2 | Timed out after 105 s, without figures. So the larger window was not kept |

### With the read-ahead of 400 ms

One run of `diagnose --warm-up-rate 8000000 --rate 9600000 --duration 16` at dd03dbfa, with 400 processors and a steal of 0.12. No event was refused, and no result wrong. Rates are in million events/s.

| Second | -6 | -4 | -2 | 0 | 2 | 4 | 6 | 8 | 10 | 12 | 14 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Committed | 8.4 | 8.1 | 8.3 | 7.6 | 8.1 | 8.9 | 8.1 | 8.6 | 8.6 | 8.6 | 8.9 |
| Received | 6.6 | 6.1 | 6.5 | 3.5 | 5.6 | 4.9 | 6.8 | 5.9 | 4.7 | 4.2 | 4.9 |
| A sink's reads, MB/s | 2 | 25 | 64 | 35 | 57 | 54 | 73 | 69 | 49 | 44 | 56 |

**P9 is still missed.** The subscriber got 5.1 million/s and ended 12.8 s late, and it already lagged at the warm-up's 8 million. Scoring kept up with the commits.
No I/O thread of the client took over 0.2 cores, and 7 cores were idle or waited for the disk, so the subscriber's threads are not the limit. The median of `store` was 41 ms instead of about 7, which points to the disk. A sink's role thread took up to 0.8 cores.

## One block per response

A call prepares one response at a time: the role thread reads it, a worker indexes its streams, and the role thread sends it. A stripe's response ended with its block of 8,192 offsets.
So four stripes got 32,768 results per round trip between those threads, which is 5 million/s at 6 ms, whatever the disk had read ahead. A response now spans the stripe's blocks up to 512 KiB.

One run each at 7.5 million events/s, on [machine B](highest-rate.md#method) with a steal of 3.4. The sinks sent no results for 2 s. Million results/s, in the following steps of 2 s:

| Response | First 8 s | Next 4 s | Worst latency, s |
| --- | --- | --- | --- |
| One block | 5.0, 5.4, 6.9, 8.2 | 9.2, 9.3 | 3.4 |
| Many blocks | 6.6, 6.8, 7.2, 7.9 | 10.4, 11.8 | 2.3 |

So the lag now grows by 0.2 s instead of 0.8, and falls sooner. On machine A, without steal or an initial lag, both variants delivered about 8.5 million/s of an overload.

## TLS

The run with TLS was 2 s late at the end of its warm-up of 26 s, drained that at 7.0 to 7.8 million/s, and then had at most 98 ms. So the lateness is the backlog of a cold start, and a short warm-up leaves too little spare capacity to drain it.
Encryption took 9% of a source, and nothing else in its profile differed from plaintext. The pause of 90 ms at 1.5 million/s was not examined; its stage, `store`, suggests the disk.

Two later runs of `measure --tls --duration 25` at dd03dbfa had 400 processors and 40 s of warm-up. At 6 million/s and a steal of 0.11, the median was 36 ms, the p99.9 65, the gap 27, and the nodes' CPU time 2,247 ns per event.
The run at 1.5 million/s was stopped by a timeout before its report. Its last 16 s had a worst latency of 34 ms and a gap of 17.

## CPU time

A profile at 700,000 events/s, on a busy machine, is flat. The kernel has about 35% of a source, and no function of the project has more than 3% of any role but the processors. No change was made.

| Idea | What the profile allows, of all nodes' time |
| --- | --- |
| No poll after a reply that completes nothing | About 1%. All of a sink's polls are 23% of it, and most of that is work |
| Polls every 2 ms instead of every 1 ms | An estimated 1.5% at 1.5 million/s |
| `PieceReplies` as parallel lists | Under 1%: parsing all messages is 4% of a sink |
| Fewer copies and checksums at the sources | 2 to 3% |

Together they might reach the required 0.6 at 1.5 million events/s, but not at 6 million.
