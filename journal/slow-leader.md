# Replacing a slow leader

> Superseded, wholly or in part, by [consensus-core.md](consensus-core.md).

## Problem

Ratis 3.3.1 limits the commit index to the leader's own flush index (`RaftLogBase.updateCommitIndex`),
and heartbeats need no disk. So a leader with a slow disk delays every commit and is never replaced.
Heartbeats are pipelined, so a constant delay on its link starts no election either.

## Options

| Option | Outcome |
| --- | --- |
| Resign after a fixed sync time | Not built: with three slow disks, each leader resigns in turn |
| Close the Ratis server | Not built: closing waits for the disk, and needs a new admission |
| Step down | Chosen for a slow link. Followers notice after 120 to 360 ms |
| Transfer the leadership | Chosen for a slow disk. It needs no write on the old leader, but two round trips on its link |

The criterion is relative: four times the peers' latency plus 50 ms. For the disk, the leader compares
its flush index with the followers' match indexes. For the link, it cannot tell its own delay from that
of both peers, so each peer reports its round trip to the other. Detection counts samples, not time, so
that a paused process does not resign when it resumes.

## Figures

Local cluster, 3 processors, 5,000 events/s, 2% labels, on a 32-core VM with ext4 that other builds held
at a load average of 50 to 76. A preloaded library delayed each `fsync` and `fdatasync` for 3 s of the
run. One run each; no result was wrong.

| Delay per sync | Longest gap in acknowledgements in 0.2.0, ms | With resignation, ms | Leader changes |
| --- | --- | --- | --- |
| Leader, 3,000 ms | 6,025 | 576 | 1 |
| Leader, 400 ms | 1,234 | 319 | 1 |
| Leader, 120 ms | 362 | 125 | 1 |
| All three, 300 ms | 1,041 | 896 | 0 |

The machine's load alone caused no resignation. The slow link is tested with delayed probe messages
(`DegradedControllerTest`), and has not been timed on a real network.

## Within 200 ms

`ControllerBenchmark` at 270 commits a second, on a 32-vCPU virtual machine with ext4 that other work held at a load
average of 37 to 134. The figures are the slowest commit of each fault, with the builds side by side.

**Disk.** A preloaded library delayed the leader's syncs by 400 ms. The leader now resigns after 3 slow samples instead of 15:
148 and 115 ms, against 248 and 254. The health check still needs 15.

**Link.** Each controller had a network namespace, and `tc tbf` capped the leader's output at a tenth of its need.
The round-trip probes are slow to see that, since their replies queue too, and the trickle of messages kept the followers from
suspecting the leader. Now each message carries its send time, and counts as a sign of life at that time.

| Build | Slowest commit, ms | Load average |
| --- | --- | --- |
| gRPC transport | 332, 913; 681, 880 | 68; 134 |
| Own transport | 431, 417; 886, 949 | 68; 97 |
| With send times | 226, 1,779 | 115 |
| And a forced election that ends ([fast-failover.md](fast-failover.md)) | 334, 305 | 97 |
| And followers that ignore the entries of a leader that both suspect | 257, 302 | 134 |

In the fourth row the forced election failed both times, probably because a late entry reached the voter after it had reported its log length.
In the last row it succeeded. A link that is slow only inbound, and packet loss, were not measured.
