# Keeping 200 ms through the loss of a source, sink or leader

> Superseded, wholly or in part, by [two-sinks.md](two-sinks.md).

## Problem

At 1.5 million events/s, the loss of one of these nodes delayed results by up to 420 ms. An event takes
about 40 ms without a fault, and catching up adds more, so detection and takeover together have about 130 ms.

## The leading controller

A Ratis follower sleeps for a whole election timeout before it checks for silence, so 120 to 180 ms
detects a failure after 120 to 360 ms.

| Option | Outcome |
| --- | --- |
| A shorter Ratis timeout | Not built. The same value bounds an election's two syncs, so slow disks would never elect |
| Lease or forced election by a single follower | Not built: one follower with a bad link would depose a working leader |
| **Heartbeats outside Raft, and a forced election once a majority suspects the leader** | Chosen. The followers exchange their log lengths, so exactly one stands |

A follower also keeps each node's last proposal, and submits it when it becomes the leader. That saves
up to one retry interval of 50 ms; it was not measured apart from the election.

## Figures

A quiet 32-vCPU AMD EPYC virtual machine, 40 processors, 8+2, `freight`, 1.5 million events/s, label
share 1.0 (`handoff` made 99% of the updates). Three clusters of each build alternated. Each had all six
faults, 5.5 s apart, and the node was resumed or restarted after 1.5 s. No result was wrong. The host
withheld at most 0.05 cores, except 0.4 in the first run before. Worst latency, ms:

| Fault | Change | Before | After |
| --- | --- | --- | --- |
| Leader paused | Election after 45 ms of silence | 362, 409, 297 | 143, 141, 137 |
| Leader killed | Election on disconnection | 366, 286, 321 | 146, 154, 126 |
| Source paused | Client timeout 70 ms, not 100 | 185, 190, 186 | 145, 138, 144 |
| Source killed | A disconnected holder is hedged whatever the latency estimate | 148, 164, 186 | 149, 143, 163 |
| Driving sink paused | Client timeout 70 ms | 208, 194, 176 | 176, 181, 203 |
| Driving sink killed | Takeover after 20 ms, not 70, if it is disconnected | 185, 132, 199 | 127, 156, 124 |
| Any resumption or restart | | 62 to 106 | 54 to 100 |
| p99.9 of the whole 40 s | | 326, 344, 277 | 159, 162, 176 |

The gains for a killed source and a paused sink are inside the noise. A killed leader was expected to
cost 45 ms less than a paused one and did not; the cause was not established. A paused sink stops the
output for about 125 ms, of which the timeout is 70. The likely rest is the standby's first window of 32
micro-batches and its uncompiled scoring code.

The timeouts leave room for a 20 ms stall and a 4 ms round trip on top of their heartbeat intervals, and
the leader's, the driver's and the clients' double when they fire needlessly. They were not run across machines.

## One slow sample

The hedge wait follows the peak of the measured latency ([overload.md](overload.md)). That cannot
lengthen a pause with at most r failed processors, which needs no hedge. But after one sample of 5 s, a
scripted test waited over 900 ms to hedge a silent holder. A sample now counts as at most 500 ms plus twice
the mean.

## The first election, and a forced election that never ends

Under load, a cluster's first loss of its leader cost several times its second. Ratis's gRPC streams are gone
([commit-cost.md](commit-cost.md)), and the warm-up now runs two forced elections and the failure detector, which it had
never done. A trace of `ControllerBenchmark` at a load average of 21, before the detector was added, shows 91 ms for both the first and the
second kill: 50 for the detection, 10 for the exchange of suspicions, 13 for the election, and 14 for the first commit, which rolls a segment.

The trace also explains why a killed leader costs as much as a paused one: its sockets closed only 90 to 240 ms after the
signal, probably because the kernel frees its memory first.

Ratis repeats a forced election that times out without a pre-vote. A candidate with the shorter log, whose third peer
was connected but silent, so raised the term every 150 ms, and each of its requests restarted the timer of the only controller that
could win. That stopped commits for 1.8 s in a test of a slow link. The requests of a forced election now fail after 100 ms,
before Ratis's timeout, which makes the candidate a follower (`ForcedElectionTest`).

`bench` with 10 processors, 300,000 `freight` events/s and a label share of 0.02, on ext4, with the leader killed twice. These
builds precede the send times and the end of forced elections. No result was wrong. Other work loaded the machine so much that
only the first row says anything about 200 ms; a third pair and the runs with pauses were saturated before any fault.

| Build | Load average | Worst latency before the faults, ms | First kill | Second kill |
| --- | --- | --- | --- | --- |
| Own transport, alone | 47 | 94 | 156 | 121 |
| gRPC; own transport, side by side | 56 | 88; 84 | 213; 210 | 318; 293 |
| The same | 67 | 189; 199 | 623; 368 | 612; 581 |
