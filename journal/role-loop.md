# The role's own loop, and what a message costs

## Problem

At 1.5 million events/s, two sources close 200 runs a second, and a run cost the nodes 37 ms of CPU time under the profiler. The profile was flat, and more than half of it
did not depend on the run's size:

| Activity, ns per event | 1.5 million/s | 3 million/s, saturated |
| --- | --- | --- |
| Kernel: wake-ups and scheduling | 566 | 224 |
| Kernel: TCP | 538 | 345 |
| Netty and framing | 579 | 280 |
| Protobuf | 344 | 191 |
| Executors and `poll()` | 507 | 278 |
| Copies and zeroing | 163 | 135 |
| Checksums | 67 | 62 |
| All | 4,932 | 2,832 |

A message between two data nodes passed four threads: the sending role, an I/O thread, the receiver's I/O thread and its role. Each of them had slept for about a millisecond, and on this
virtual machine a thread wakes with cold caches and a cold TLB. A wake-up took about 25 us in the kernel, and the code after it ran several times slower than in a loop: Netty's pipeline,
allocator, promises and task queues took 30 us per message and side. So the cost is the number of wake-ups, times the amount of distinct code that each one runs.

## Method

One 32-core AMD EPYC virtual machine with ext4, of which the cluster and `bench` had 14 cores: 2 sources, 2 sinks, 3 controllers, 10 processors, `freight` rows, label share 0.02, every result checked.
The other cores ran builds throughout, and the host stole 0.4 to 5.6 cores. With a steal of 3 cores, the old and the new build both fell behind at 1.5 million events/s. So the comparisons are at
400,000 events/s, which has the same 200 runs a second, and shows the fixed costs alone. Each is one run of 10 s after 30 s of warm-up. Counts of context switches are reliable; times vary by about 15%.

## Design

- `IoLoop` is the role thread. It waits in epoll, with the role's next deadline as the timeout, so no timer is scheduled or cancelled. It reads the ready connections and calls the role at once, runs the
  queued tasks, polls the role once, and writes once per connection. A heartbeat causes no poll.
- Netty still dials, accepts, and makes the TLS and the cluster's handshake. `ConnectionTakeover` then removes the socket from Netty's loop. Bytes pass through one direct buffer per thread and one JNI call, without a pipeline,
  allocator or promise. TLS keeps the engine of the handshake.
- Any thread may write a connection whose queue is idle. A worker thus serializes its pieces and writes them while they are in its cache, and wakes nobody but the processor.
- Records, manifests and a source's links to processors stay on two bulk loops, because a prototype with everything on one loop had lost a quarter of its peak rate.
  Replies are a quarter of those bytes and ten messages a run, so a sink reads them on the role thread.
- Heartbeats are sent by Netty's thread, in one tick for all connections. A stalled role therefore keeps its connections, unless a write to a full socket waits for its loop. Before a connection is closed for inactivity, its own loop reads it once more.
- `WorkerPool` gives a task to the worker that became idle last. The JDK's pool rotated among four.
- `Pieces` has parallel lists instead of three nested messages per micro-batch.

- A request that follows another of its call within 5 ms does not wake the role thread if that polls within 1 ms anyway (`Environment.executeBy`). It would wait for its run in any case.

## Results

**The loop and the direct writes,** alone. The old build's run had a steal of 3.1 cores and no profiler, and the new one's 0.4 cores and the profiler. Worker threads now include the writes of pieces.

| 400,000 events/s | Before | After |
| --- | --- | --- |
| Context switches a second | 25,369 | 20,715 |
| Wake-ups a second of the sources' role and I/O threads | 6,287 | 4,217 |
| The same for the sinks | 6,056 | 3,236 |
| Sources' role, I/O and worker threads, ns per event | 3,942 | 3,793 |
| Sinks' role and I/O threads | 2,446 | 1,869 |
| Controllers' loops | 2,089 | 1,604 |
| Processors' loops | 1,937 | 1,584 |
| All nodes without compilation | 13,248 | 11,961 |
| Median latency, ms | 23.7 | 16.3 |

That is 10%, against the prototype's 16% and far from the 30% that the categories above had suggested. Much of the cost that the profile had charged to Netty was the first cache misses after a wake-up, and moved to whatever runs first now.

**Requests that do not wake the role,** alone: one build with and without the wake-up, at 1 million events/s and a steal of 0.8 cores in both runs. The sources' role threads woke 2,909 times a second instead of 3,591, and their role and API
threads took 894 ns per event instead of 980. Untouched threads differed by up to 5% too, so the gain is 1 to 2% of all nodes' time. The medians were 17.6 and 17.4 ms. The gain should grow with the request rate.

**An idle cluster** of 3 controllers, 2 sources, 2 sinks and 3 processors took 210 ms of CPU time a second instead of 299, without compilation. Both ran at once on busy cores, and the new build also has cheaper controllers.
The sources' and sinks' I/O threads fell from 108 to 34 ms. Most of the rest is their polls every 5 ms.

**TLS** was 7% of all samples at 400,000 events/s, in one run with a steal of 6 cores. A record is encrypted from the thread's plaintext buffer into its ciphertext buffer, with no further copy.

**Not measured alone:** `WorkerPool` and the lists of `Pieces`, whose expected gains of 1 to 2% are below this machine's noise. The peak rate was not measured.

**`gaussian` rows** at 1 million events/s took 6,870 ns per event, with a steal of 0.7 cores. Their per-byte costs are larger: TCP 1,291, copies and zeroing 484, checksums 179. There raw frames could save at most 10%.

| Per run at 400,000 events/s | Before | After | Floor |
| --- | --- | --- | --- |
| Context switches | 127 | 104 | About 60: one per message that finds its receiver asleep, and three per synced write |
| Threads that a small message passes | 4 | 2 | 2 |
| System calls of a small message that travels alone, counted from the code | 8 | 3 | 3: `send`, `epoll_pwait2`, `recv` |
| Copies of a sent byte, beside the kernel's two | 2 | 2 | 0 |
| Checksums of a sent byte | 2 | 2 | 2 |

## Next

- A sink polls after each of a run's ten replies, although only the eighth can start any work. `poll()` is a fifth of a sink's time.
- Sources and sinks poll every millisecond while they are busy. Exact deadlines would save about a third of their role threads' wake-ups.
- `PieceReplies` still has a nested message per reply.

## Not built

**Raw frames in pooled direct buffers.** The plan was to read a record once into an aligned buffer, send the same bytes to the disk and the peer, and reuse one checksum; the estimate was 17% at saturation.
The profile of a saturated cluster, 2,675 ns per event offered, bounds the gain far lower:

| Work that raw frames would remove | ns per event |
| --- | --- |
| Allocating and zeroing the arrays of all frames | 23 |
| Copying into them, and their checksums | 28 |
| The sender's checksums | 11 |
| The copy holder's second checksum, and that of the record log | 16 |
| Copying into the buffer for direct I/O | 16 |
| Copying into the send buffer, about | 25 |

That is 4.5%, of which the records have 2%, and some of it is the first touch of cold memory, which would move to the next reader. The kernel's part of the same bytes is larger: 69 ns for its two copies, and 61 for
allocating and zeroing socket pages. In exchange every holder of a payload, piece or reply would need a reference count, and the kernels, which read arrays, a copy of their own. So frames stay heap arrays, and
each checksum follows the copy that has just cached its bytes.

**Delayed acknowledgements.** Sources and sinks send on one connection and receive on another, so each message was suspected of causing a separate TCP acknowledgement. Those were 0.1% of the CPU time.

**`O_DSYNC`** saves one system call per write, but the thread still sleeps twice, for the write and for the flush.

**The API on the role's loop.** gRPC needs a Netty event loop, and validating requests there would put 70 ns per event on the one thread that cannot be scaled.

## Surprises

Submitting no operations to a registration of Netty's epoll wrapper deletes the socket from epoll, and the next submission fails. A connection that stops reading therefore asks for `EPOLLERR`.
`NettyNetworkTest`'s stalled role found that.

At first the loop claimed a connection's queue as soon as the role had sent a message, and held it until the end of the iteration. A role that stalled in between blocked that connection's heartbeats.
`RoleLoopTest` lost its connection on a busy machine, most likely for that reason. The loop now claims the queue only when it writes, and the test stalls in exactly that state.
