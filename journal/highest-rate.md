# What limits one machine

## Goal

After [the cheaper event path](cheap-messages.md), four figures were open. **Three are still missed.**

| Figure | Required | Measured | Outcome |
| --- | --- | --- | --- |
| Highest rate within 200 ms | 9.6 million events/s | 8 million. An overload delivers 8.2 to 8.5 million | Missed |
| Nodes' CPU time, relative to 0.4.0 | 0.6 | 2.65 and 2.95 s per million at 1.5 million/s, and 1.88 at 6 million. Without a run of 0.4.0 on the same machines, that shows no gain over 0.66 and 0.68 | Missed |
| `gaussian`, of the disk's roofline | 80% | An overload delivers 3.7 million/s, which is 65% of the earlier roofline | Missed |
| Recovery from a pause of all processors for 2.5 s, at 6 million/s | 5 s | 4.5 s in one run | Met, but not the goal of 3 s |

## Method

Two otherwise idle 32-vCPU virtual machines with ext4: 2 sources, 2 sinks, 400 processors of which 2 per group are paused, `freight` rows, unique ids, label share 0.02. No result was wrong.
Machine A had no steal. Machine B, a Zen 3 without AVX-512, lost 2 to 4.5 cores to steal above 7 million events/s, which hides any gain below 10% there.

Several loads ran on one cluster. A temporary build read switches from a file, so that one load could compare variants for 4 s each. Each figure is one run or one such phase.
Thread times come from `/proc/PID/task/TID/schedstat`, and profiles from async-profiler.

## The highest rate

At 9.6 million/s on A, the sources committed 8.5 to 8.9 million. 27 cores were busy, and the role threads waited for a core 36 to 42% of the time, although 5 were idle.
The disk took 1.5 GB/s: 166 bytes per event, in about 800 syncs a second, and 3 MB/s for the controllers. Its roofline is 4 GB/s for both copies, so it is not the limit for `freight`.
The nodes and the load generator need 2.75 CPU seconds per million events, or 26 cores at 9.6 million/s. An overload then adds 1.5 cores for the generator's collector, and up to 1 for newly used processors' compilers.

Those waits lengthen every stage, until the windows limit the rate. The sinks' 1,024 micro-batches last 53 ms at 9.6 million/s, and a run waited 26 ms for them.
Million committed events/s under an overload, on B. The `gaussian` cluster had 100 processors:

| Variant | `freight` | Steal | `gaussian` | Steal |
| --- | --- | --- | --- | --- |
| Unchanged | 6.9; 7.7 | 3.5; 4.5 | 3.8 | 0.8 |
| `lookahead` instead of `handoff` | 7.7 | 4.1 | 3.7 | 0.4 |
| Twice the sinks' window | 7.8 | 3.9 | | |
| Both | 7.5 | 3.8 | 3.8 | 1.6 |
| And 64 instead of 32 MiB uncommitted per source | 8.1 | 2.5 | **4.0** | 0.6 |
| And scheduler slices of 0.3 ms for the role, I/O and disk threads | 7.5 | 4.3 | 4.1 | 0.6 |
| And runs of twice the size | 8.2 | 2.8 | 4.0 | 0.4 |
| The slices, windows and `lookahead`, and API threads that sleep 1.5 ms after a request | 7.9 | 4.0 | | |
| The slices alone | 8.2 | 2.0 | | |

The larger window removed the wait for it, but the rates follow the steal more than the variants. The one clear gain, 7% for `gaussian`, does not reach the required 4.5 million, and doubles the queue on a slow link.
So none was kept. `experiments/event-path/larger-windows.patch` has the two windows and the choice of `lookahead`; it needs a machine without steal.

With `gaussian` rows, the median of `store` was 44 to 55 ms, and 10 cores were idle or waited for the disk. TCP took 23% of a source, serializing frames 10%, and the records' checksums 9%.

## CPU time

At 1.5 million/s the nodes take about 4 cores, and wake 25,000 times a second. No class has over 7% of a source or sink.

| Change | Gain alone | Kept |
| --- | --- | --- |
| No proactive collections (`-XX:-ZProactive`) | The controllers' collectors took 0.05 cores on A, and at most 0.02 on B | Yes |
| An idle processor no longer wakes every second for Netty's loop, the JVM's service thread and the check of its directory | Those took 330 us a second in each of 10 processors on a busy machine, and now under 25 in each of 400 | Yes |
| The range of a narrow column in 32-bit vectors | Packing `freight` takes 146 instead of 169 ns per event under AVX2, and 136 instead of 127 under AVX-512 | Yes |
| A sink omits the poll after a reply or model that completes nothing | None above the noise of 3% with one pair | Yes, for the next section |
| `lookahead` for two sources | 1.4% of the nodes at 1.5 million/s, and about 2% at 6 million | No: near the noise, and it adds a round trip |
| Huge pages for ZGC's heap, by `MADV_COLLAPSE` | At most 1% at 6 million/s, for 0.9 s per GiB at each start | No |
| A sink's polls every 3 ms | None above the noise | No |
| The checker sums four rows at once | Slower: 44 instead of 33 ns per event | No |

**Wrong guesses:** that ZGC's small pages were expensive, and that BBR's pacing was; it has 0.4% of the samples.
What remains at 1.5 million/s: waking and sleeping take 12 to 17% of a source or sink, the idle processors 0.16 cores for pings and their compilation, and the compilers of the other nodes 0.1.

## A sink's role thread with many pairs

Walking the other pairs' micro-batches is about a fifth of that thread, and no part is large, so a run did not become one item.
Instead a *writer* thread takes an iteration's writes if they go to six or more connections, and useless polls are omitted.

With 8 sources, 8 sinks and 24,000 micro-batches a second on A, the role threads together took 2.9 and 3.3 cores, and 3.4 in the phase between those, which lacked both changes and [the longer responses](lagging-subscriber.md#one-block-per-response).
That is 5 to 15%. The changes were not timed apart, nor on separate machines.

## Output gaps

The collectors are not the cause of the rare gaps of 61 and 90 ms: in 90 s at 1.5 million/s, the longest safepoint of any source, sink or controller took 1.2 ms, and no allocation stalled.
While another process deleted five files of 8 MB a second, the p99.9 of `store` was 47 ms instead of 7. The file system has `discard`, and a log [deletes its surplus segments](record-log.md) at that rate 30 s after a backlog.
That is one run, which followed several overloads, so the cause is not proven.
