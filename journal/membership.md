# Changing sources and sinks while the cluster runs

## Problem

In 0.3.0 the sources and sinks were those of `cluster.yaml`. The file decided copy targets, connections and the witnesses of a controller's
start, and the handshake compared a digest of their ids. A source could be added only by restarting every node, and running clients ignored it.
Sink pairs cannot come from a file at all, because every node must agree on the pair of each run.

## Decisions

Only the chosen options were built.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Who completes a change | The members. The command states it once, and each member proposes the steps that it sees to be due | The command as coordinator: its interruption leaves a half state that only it can finish |
| Delayed and repeated requests | An id passes through unknown, joining, active, leaving and removed, and is never reused | A compared epoch: every activation would invalidate concurrent requests |
| A leaving holder's payload | Wait for the checkpoint, which normally passes it within a second | Move it with `HolderReplacer`: that helps only while scoring is stopped, and the log cannot tell when an added holder has synced |
| A leaving pair's results | Wait until they are consumed | Copy them to another pair, which would need a second owner for each offset |
| A member's address | The node's own file if that lists the member, else the log. A member updates its own entry when it opens its session | The log always: a backup that is restored on other hosts has the same `cluster_id`, and would dial the original cluster |
| Telling producers | The list is in a call's first heartbeat, and in the first after a change | In every heartbeat: 16 addresses, 50 times a second, on each of 16 calls per producer |
| Forwarded addresses | Each list names its sender, so a client keeps a configured address until that node leaves | Replacing the configured addresses, which breaks clients behind a forwarded port |

The processors stay in the file, since no safety rule depends on them. `ClusterView` merges both origins and is the one place that changes a
node's connections. It replaced `ProcessorReloader`.

## The witnesses

A controller that starts while another is unreachable asks the witnesses ([controller-start.md](controller-start.md)). Its own disk and file can be
of any age, so it takes the latest list from their reports. That is safe only if no report set of an old list can hide a release under a new one.

- **First idea: controllers observe when the old witnesses know the change.** A controller that restarts after those have been removed never
  observes it, and would release nothing again. So the confirmation is a command in the log, and the log ends the old list.
- **Second idea: announcements carry the list.** That is about 700 bytes for each of 24 nodes and each commit. A report now has only the
  list's epoch, except in `FollowMetadata`, and counts as incomplete until the list of that epoch is known.
- **Only active members are witnesses.** Otherwise a joining node that is never started would count as missing in every later start. A joining or leaving
  node receives what some witness may receive. A leaving one can still confirm the change, and is removed only after the lists that name it have ended.
- **Missed at first:** a controller told a node of its removal as soon as it had applied it, although an unreleased entry can be lost with a disk.
  The notice now waits for the release.

If every witness on the other hosts is lost for good, the old list cannot end. Releases continue through all three controllers, but a removal
waits. `cluster replace-host` covers that case.

## Tests

The simulation adds and removes members under any faults, starts each node with a random version of the file, and connects only the nodes that a real
transport would. `WitnessChecker` tests each release against every list that has ever existed, and `RetentionChecker` counts no disk of a removed node.
Seeds 0 to 199 pass, with 1.03 million events checked. They found one defect: a filtered subscriber failed with a false gap when another pair's match
reached the end of a retired pair.

| Planted bug | Found by | Runs |
| --- | --- | --- |
| `release-on-latest-witness-list` | Seeds with resizing | 1 of 60 |
| `end-witness-list-early` | `MemberChangesTest` | 1 of 1 |
| `admit-on-first-witness-list` | `AdmissionRuleTest` | 1 of 1 |
| `remove-payload-holder-early` | `ResizeScenarioTest`; seeds with resizing | 1 of 1; 1 of 40 |
| `remove-result-copy-early` | `ResizeScenarioTest` | 1 of 1 |

The seeds are weak here. No seed of 60 found the early end of a list, because the second witness learns the change within a millisecond. None of 40 found the
early removal of a holder until removals were combined with a stop of the processors. The early removal of a result copy was first hidden by the next
source, which took over the copy, and then by the payload rule, which kept the source anyway.

## The pause

In the simulation without faults, replacing all three sources and both sinks keeps every acknowledgement below 100 ms (`ResizeScenarioTest`).

`experiments/resize/run DIRECTORY 300000` measures separate processes: 300,000 `freight` events/s from 4 producers, 2% labels and 3 processors (2+1). One run of commit 6985bc0d on 32 idle cores;
all 39,750,000 results were right, and none was refused or missing.

| Step | Duration, s | Longest output gap, ms | Longest acknowledgement gap, ms | Median latency, ms | Highest latency, ms |
| --- | --- | --- | --- | --- | --- |
| Before | 15 | 19 | 16 | 13 | 32 |
| Adding 2 sources and 2 sinks | 22 | 119 | 118 | 20 | **228** |
| With 4 sources and 4 sinks | 15 | 25 | 25 | 21 | 100 |
| Removing the first 2 and 2 | 3 | 114 | 98 | 18 | 128 |
| Afterwards | 54 | 35 | 36 | 13 | 52 |

So the addition misses 200 ms even with spare cores. Acknowledgements pause about as long as the output in both steps, which suggests a cause before the commit. It was not isolated.

### On saturated cores

`experiments/resize/run DIRECTORY 5000 CPUS`, on an earlier commit: 5,000 `freight` events/s, 2% labels, TLS, ext4, four loopback hosts. All 15 JVMs
shared 4 cores of a machine with a load average of about 50. One run; all 662,500 results were right, and none was refused or missing.

| Step | Duration, s | Longest output gap, ms | Highest latency, ms |
| --- | --- | --- | --- |
| Before | 7 | 84 | 219 |
| Adding 2 sources and 2 sinks | 84 | 421 | 1,008 |
| With 4 sources and 4 sinks | 15 | 137 | 446 |
| Removing the first 2 and 2; the measurement ended after 4 of its 9 s | 4 | 89 | 291 |

So this run misses 200 ms. The likely cause is that the new JVMs warm up and compile on the same saturated cores, but the run cannot separate that from the
change itself. That needs separate machines.

An earlier run at 30,000 events/s overloaded those cores, with refusals and, under Ratis, 29 s without a stable leader. All 3,975,000 results were right, and none was missing.
