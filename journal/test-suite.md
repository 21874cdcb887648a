# Concurrent tests with small heaps

## Problem

`.ci/run` took 19.5 minutes on 32 cores, because test classes and the Python checks ran one after
another. Each test cluster touched the default heaps, up to 13.5 GiB, and `NodeMainTest` let one node
expand its heap to a fifth of the machine's memory.

## Decisions

The alternatives were rejected by reasoning; none was built.

| Topic | Chosen | Rejected |
| --- | --- | --- |
| Concurrency | One test JVM per 8 cores. The Python checks run beside them, on a build made beforehand | Threads in one JVM: the command tests replace `System.out`. Maven's `-T`: `cli` depends on `server`, and they take most of the time |
| Ports | A test JVM reserves a TCP port by binding the UDP port of the same number | Ranges derived from the pid, as before: with 30 ranges, two of four JVMs share one in 19% of the runs |
| Heaps | 384 MiB per source or sink and 128 MiB per controller. The Python tests keep the defaults | The smallest default heaps, 4.5 GiB per cluster, leave too little of 8 GiB for Kafka and the test JVM |

## Figures

On 2 cores, the peak proportional set size of Maven, the test JVM and all their processes, sampled every
3 s, was 4.9 GiB in `ChaosCommandTest`, 4.8 in `ResizeTest`, 4.5 in `KafkaCommandTest`, 4.0 in
`DashboardTest` and 1.2 in `SimulationTest`.

## The start of a cluster on 2 cores

The command tests start about 28 clusters, and at first those starts alone would have taken over half an hour. One
start of 10 nodes for each row, on a 2-vCPU AMD EPYC virtual machine with 8 GiB:

| JVM options of the nodes | Seconds |
| --- | --- |
| The defaults, with the heaps above | 72 |
| The quick compiler only | 44 |
| That, without bytecode verification | 45 |
| That, with the serial collector and no pre-touched heap | 30 |

`bin/test` uses the quick compiler and the serial collector on fewer than 4 cores. Larger machines and the Python
tests keep the default compiler and collector. Class-data archives were not tried, because the test class path starts
with directories.

## Failures

Stress found no race. The tests of the client, the transport and consensus passed 279 runs of a class on
2 busy cores, 110 of them with the JVM paused for up to 0.7 s about once a second. Full runs found three,
one of which is in [monitoring.md](monitoring.md):

- Python's `send` hung while a source was paused: gRPC's `Channel.close` waits for a write in progress.
  A thread now closes the channel.
- `ChaosCommandTest` deadlocked after a slow restart. At 500 events/s, the audit subscription fills a
  backlog of 16 MiB in 13 s, and the run waited for new events before it read that subscription. It now
  reads first if a quarter of the backlog is used.

Three more races were found by reading the tests, and were not reproduced:

- `DashboardTest` bounded the results that a restarted sink counts, but had not waited for the checkpoint of earlier events.
- The Kafka tests sent two records at once to a partition that a new or restarted broker did not serve yet, and checked
  neither send. Each now waits for its acknowledgement.
- `BenchCommandTest` expected a second failure, for which a slow rejoin leaves no time. `FaultScheduleTest` now checks the
  times without a real clock.
