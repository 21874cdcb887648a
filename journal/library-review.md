# Library review

The code was read against the source jars of Ratis 3.3.1, kafka-clients 4.4.0 and grpc-stub 1.85.1,
and the JDK 25 source of `FileChannelImpl`. No source jar of grpc-core, grpc-netty or protobuf was
available: gRPC's flow control was read in older public source, and the uses of protobuf and Netty were
read on our side only. Figures are from 4 cores at the lowest priority on a shared machine.

## A first-time leader

A class-loading log showed about 245 classes, most of them lambdas, and 310 to 350 ms between becoming
leader and the first append. That exceeds the election timeout, so one cold start took four terms.

| Option | Verdict |
| --- | --- |
| `Class.forName` on Ratis's classes | Not tried: it links no lambda |
| An ahead-of-time cache | Not tried: its training run must become the leader, and only the launcher would use it |
| A temporary group of two members on loopback, before the controller listens (`RaftWarmUp`) | Chosen |

`ControllerBenchmark`, leader killed 2 s into the load, three alternating runs, load average 4 to 12:

| | Before | After |
| --- | --- | --- |
| Pause of one proposer, ms | 1,070, 576, 986 | 461, 367, 417 |
| Most classes that a survivor loaded within 2 s | 338, 361, 347 | 53, 21, 40 |
| Term before the kill | 2, 3, 1 | 1, 1, 1 |
| Start until listening, s | 3.1 to 4.6 | 5.5 to 9.2 |

The "after" build also has the directory change below. The cost is the longer start, and two
plaintext loopback ports that are open during it and serve only the temporary group. Three more
rounds at a load average of 56 to 93 starved both versions and showed nothing.

## Other mismatches, fixed

| Library | What it does | Remedy |
| --- | --- | --- |
| Ratis | `getLatestSnapshot`, called before every append, lists the directory while no snapshot exists, and can return one whose name is not yet synced | `SnapshotStore` returns a field |
| Ratis | Calls `flush` before every sync, where `LogDirectorySyncer` listed the log | Two file checks instead. Before both changes, strace counted 512 `openat` and 1,026 `getdents64` for 115 proposals; no count under load or CPU figure was obtained afterwards |
| Ratis | Fails to start on a full disk | The controller waits for 8 MiB. Checked once on a full tmpfs; no automated test |
| gRPC | Refills the connection window by itself, so each call can buffer 8 MiB; limits calls only per connection | `CallLimiter`, and one byte budget for all Produce calls (`ApiMemoryTest`) |
| gRPC | Accepts 8 MiB, while a Raft entry holds 4 MiB | `CommandChannel` rejects the command |
| gRPC | Wraps the reason of a failed TLS handshake | The Java client reports the root cause (`ClientTlsTest`) |
| gRPC, Python | Uses the environment's HTTP proxy by default | Turned off; not tested |
| slf4j-simple | Never rotates | `LogRotator` copies and truncates, which also covers the JVM's own output |

## Checked and left

- Ratis ignores an error when it closes a segment, but has synced every entry before that task runs.
- Ratis syncs neither a truncation nor the rename of the term file. A tail that reappears fails
  verification and is refilled, and the admission floor covers a forgotten vote.
- With a cancel handler set, writing to a cancelled gRPC call does not throw. Only the role thread
  writes a streaming call.
- Kafka's `commitTransaction` throws the failure of any send; after its timeout the exporter closes
  the producer, as required. `nextOffsets` passes transaction markers even in an empty poll, and
  `LogTruncationException` is an `OffsetOutOfRangeException`, so it reaches the lost-records error.
- No thread that uses `FileDisk` is ever interrupted, so no channel is closed under it. A segment
  whose sync failed is retired, never synced again.

## Open

- A stalled Produce call is charged an estimate: 4,096 requests of its current size, at most the
  window. A partly received message (up to 8 MiB per call) is not charged, and connections are
  limited only by file descriptors.
- A controller's remaining CPU time is spread over Ratis's threads; the hand-offs between them were
  not reduced.

## A conflicting entry 0

`ChaosCommandTest` failed in one of three runs on 2 slow cores; that run's log was not kept. Of ten
runs of the same faults on 1 or 2 cores, some beside busy loops, five passed, four were ended after
560 s, and one stopped committing at `pause_leader`. The first guess was starvation, but a leader had
stayed in charge for 310 s, with a responsive follower whose next index alternated between 0 and 1.

That follower had led in term 3, and was deposed before it had replicated its entry 0. Ratis 3.3.1's
`effectiveCommitIndex` uses index 0, not -1, for a request without a previous entry. So a heartbeat
made the follower commit its conflicting entry, which it could then never replace. The cluster ran on
two controllers until one of them was paused. Entry 0 holds only the Raft configuration, so no data
was affected.

`RewindingLogAppender` now limits the commit index of such a request to its last entry.
`ConflictingFirstEntryTest` failed in 1 of 6 repetitions before that.

## A processor's memory

Random bit patterns were replayed on real processes. The processors were paused until the input was
committed, and the sink used the runs and the window of 40 groups. All but the first row started with
a job of one feature, which a job update widened. Single runs on 4 cores that other work shared, at a
load average of 60 to 170, so the times are rough.

| Features, events per micro-batch, code, sources | Before | After |
| --- | --- | --- |
| 40, 500, 8+2, 3 | Finished | Not run |
| 40, 13,000, 8+2, 4 | 40% of the results in 30 s | Finished in 18 s |
| 16,384, 32, 8+2, 2 | **Two processors ran out of heap** | None did. With twice the input, 87% of the results in 60 s |
| 16,384, 1, 8+2, 2 | Finished | Finished |
| 5, 100,000, 2+1 before and 1+1 after, 2 | Finished | Finished |

A further run of 16,384 features, with two processors killed, agreed with `replay` bit for bit. A processor's
peak resident size was 180 to 190 MB under 8+2, and 270 MB under 1+1. Only the crash was observed; the
shares of its causes were calculated, not measured:

| Cause | Remedy |
| --- | --- |
| The parity of a run was one message of up to 17 MB | Messages of 2 MiB plus one piece. The send queue then drops what a processor cannot take |
| Each connection could be reading one such frame | 12 MiB for all of them (`PartialFrames`). The oldest is discarded, which is an erasure. Making the newest wait was not built: a paused sender would block the others |
| A value off the grid was an object of 36 bytes, and they were sorted | 15 bytes in arrays, linked by stripe |
| A micro-batch of one wide row was charged one row, but each processor is sent a model of that size | It is charged k rows |
| The sink kept the products, up to six times the rows, until the micro-batch left the window | It drops them once they are decoded |
| The heap followed the features of the first job | It follows `batch.max_events` and k, which cannot change: 104 MiB instead of 90 by default |

## Sinks that alternate

A driver handed over 600 ms after its latest result, even during its backoff, and its work in flight was
lost. So where results were further apart, as on starved cores, the sinks alternated without end: 34
handovers in 60 s in `DriverSelectionTest`. A driver whose first result takes longer than 600 ms now gets twice
that time, up to 4.8 s, until its lag recovers. That leaves fewer than 12. Whether this was the cause of the
one observation at a load average of 337 is not known.

Left: a starved sink's heartbeats can be later than 280 ms, and the standby then drives too. While neither
makes progress, neither yields. In the wide run with two killed processors both drove for 12 s.

`OverloadTest.lagStaysBoundedUnderALastingOverload` had failed for one of 12 other seeds. The final lag of 16
seeds was now 1.6 to 2.4 s, against its limit of 2.5 s. In six runs of 40 s it stayed between 1.6 and 2.51 s
with no trend. So the lag is bounded, and the test's limit lies at the edge of its range.
