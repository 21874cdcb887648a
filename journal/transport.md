# The transport between nodes, and the processor's process

> Superseded, wholly or in part, by [role-loop.md](role-loop.md).

The threads and buffers of this entry were later replaced by [the role's own loop](role-loop.md).

All figures are from loopback on a 32-core AMD EPYC virtual machine with JDK 25. It was busy with
other builds and clusters throughout (load average 8 to 230), so CPU time is more reliable than
throughput or latency.

## Problem

At 3 million events/s a source sends about 2 GB/s, in frames of up to several MB and to 400 peers,
some of them dead or paused. Acknowledgements must not wait behind that traffic, a healed link must
carry messages within a second, and 400 processor JVMs must fit on one machine.

## Design

- Length-prefixed protobuf over Netty. The I/O thread serializes into pooled direct buffers of at
  most 256 KB, and the receiver copies into one `byte[]` per frame, of which the parsed `bytes`
  fields are views. That is one copy each way besides the kernel's.
- A connection serializes its next 512 KB only when the socket has taken the previous pass. What
  waits for a paused peer is therefore references to heap data, up to the bound in `LinkType`.
- Between sources and sinks, messages up to 16 KB have their own connection, and larger ones take
  the shortest of four queues. Connections still share I/O threads, so a read pass is limited to 1 MB.

## Throughput

    java -XX:+UseZGC -Xms3g -Xmx3g -XX:+AlwaysPreTouch -cp CLASS_PATH \
        io.ecstream.server.transport.TransportBenchmark sink-0 1000000 [TLS_DIRECTORY]

`CLASS_PATH` is the test class path of `server`. Both ends are in one process, so CPU time covers
both. Ranges are over the 2 s rounds after the first.

| Link and message size | Allocator | TLS | GB/s | CPU s/GB |
| --- | --- | --- | --- | --- |
| sink, 1 MB | adaptive (Netty's default) | no | 6.6 to 10.3 | 0.69 to 0.81 |
| sink, 1 MB | pooled | no | 6.8 to 9.0 | 0.69 to 0.74 |
| sink, 1 MB | adaptive | yes | 4.0 to 5.8 | 1.15 to 1.26 |
| sink, 1 MB | pooled | yes | 4.7 to 5.6 | 1.13 to 1.20 |
| one processor, 22 KB | adaptive | no | 2.0 to 2.1 | 0.89 to 0.90 |
| one processor, 22 KB | adaptive | yes | 1.4 to 1.5 | 1.41 to 1.57 |

The allocators do not differ beyond the noise, and the pooled one cost a processor 4 MB more, so the
default stays. TLS adds about 0.5 CPU s/GB.

The first runs had `-Xmx6g` and no pre-touch. Their rounds ranged from 0.2 to 5.2 GB/s in plaintext,
at up to 6.7 CPU s/GB. With `-Xmx3g` and no pre-touch the range was 2.8 to 8.0 GB/s. The likely cause
is the first touch of heap pages while ZGC grows the heap; it was not profiled.

## Recovery from a partition

TCP doubles its retransmission timeout, so a link stays silent for about as long again as the
partition lasted. Sources, sinks and controllers therefore send a heartbeat every 100 ms, close a
connection after 500 ms of silence, and dial with a 250 ms timeout. Heartbeats would wake each
processor 40 times a second, so those links use `TCP_USER_TIMEOUT` (2 s, Linux only) instead.

Measured in a network namespace whose loopback device dropped every packet (`tc qdisc ...
blackhole`), with a ping every 5 ms; one run:

| Partition, ms | 100 | 250 | 450 | 700 | 1,000 | 1,500 | 1,900 | 2,700 | 4,000 | 7,000 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| First reply from the sink after healing, ms | 131 | 314 | 120 | 196 | 163 | 164 | 185 | 294 | 230 | 260 |
| From the processor, ms | 111 | 393 | 180 | 787 | 458 | 930 | 555 | 944 | 834 | 254 |

The price: a source, sink or controller that stalls for 500 ms loses its connections and the
messages queued on them.

## A processor's start

One processor of a 407-node configuration, 0.7 s after its first health response, without the
ahead-of-time cache; three runs each:

| | CPU s | Resident MB | Classes |
| --- | --- | --- | --- |
| Plaintext | 1.7 to 1.9 | 85 | 2,964 |
| TLS, Netty reads the PEM files | 3.7 to 5.1 | 128 to 138 | 4,830 |
| TLS, the JDK reads them, JKS key store | 2.6 to 3.0 | 106 to 107 | 3,950 |

BoringSSL was the suspect, wrongly. Netty parses a key with BouncyCastle whenever that is on the
class path, and passes it through a PKCS#12 key store, which runs PBKDF2. Both were removed in one
step. Micrometer with Prometheus is only 175 of the classes, so processors keep `/metrics`.

## A processor under load

The larger cost came after the start. CPU time per piece (63 rows, then its model version), in
consecutive rounds of 1,500 pieces:

| Compilers | Rounds, us per piece | Resident MB at the end |
| --- | --- | --- |
| C1 and C2, two runs | 920, 380, 713, 540, 193, 193; 1033, 726, 840, 306, 326, 200 | 109, 114 |
| C1 only | 746, 340, 373, 320, 273, 220 | 82 |
| C2 for `io.ecstream.core` only, two runs | 840, 366, 286, 213, 213, 140; 746, 260, 273, 206, 240, 233 | 91, 92 |
| The same, with `ProcessorWarmUp` and no leak detection | 620, 253, 180, 206, 193, 166 | 94 |
| The same, with the ahead-of-time cache and native heap trimming | 513, 253, 246, 186, 200, 160 | 84 |

C2 compiles Netty and protobuf after a few thousand messages, which is in the first minute of load
and in all processors at once. A compiler directive now limits it to the kernels, which C1 alone
would leave unoptimized. In a cluster of 10 processors at 7,500 events/s each, for 22 s:

| One processor, one run each | CPU s during the load | Of that, C2 | Resident MB, before and after |
| --- | --- | --- | --- |
| Before | 3.5 | 1.5 | 86, 141 |
| Directive, warm-up, no leak detection | 2.5 | 0.2 | 89, 109 |
| TLS, before | 5.4 | 2.2 | 109, 139 |
| TLS, after (overloaded, half as many pieces) | 1.9 | 0.2 | 100, 142 |

- The slowest reply of the first round took 53 to 93 ms, spent loading protobuf classes.
  `ProcessorWarmUp` cut that to 37 ms in one run, at a load average of 226.
- Trimming the native heap returned 10 MB.
- Disabling Netty's leak detection alone made no measurable difference.
- **Not met:** when the machine was overloaded (p99.9 above 1 s), processors reached 133 to 155 MB.
  Pieces then wait for model versions, up to 32 MB of them, and the heap does not shrink afterwards.
