# Regaining a second copy while a node stays down

## Problem

In 0.2.0 the holders of a record were fixed at its commit, and only sinks stored results.

- While a holder stayed down, its retained payload had one copy.
- With one sink down and one idle subscription, no result was ever on two disks or consumed. So no
  payload was released, and the backlog filled about seven times faster than with results alone.

## Payload

| Option | Assessment |
| --- | --- |
| The remaining holder sends a copy, then commits the new holder | The new holder can lose its disk between the two steps. It needs its own send window and retries. Not built |
| Replace the absent holder in the list | Removes a valid copy from the metadata before the new one exists. Not built |
| **Append a holder, which then repairs itself** | Chosen. It reuses `PayloadRepair` and its gauge, and releases nothing, so a false timeout is harmless |

Every eligible node may propose itself. `AddHolder` is a compare-and-set on the holder list, so one
command covers all records of a pair of holders and only the first proposer is added. It covers only
records older than 1 s; otherwise one broken link would make a sink copy the whole input stream.

The repair queue and the scoring window each cached the holder list, and would have retried the two
dead holders forever. Both now reload it when `holder_addition_count` changes.

## Results

| Option | Assessment |
| --- | --- |
| Release payload with one result copy | Violates P1 |
| Always ship results to a source too | A third copy's traffic in the normal case. Not built |
| The controllers elect a replacement | New metadata state, for a choice in which a duplicate is harmless. Not built |
| **A source fetches what only one sink has synced** | Chosen. The metadata already counted any two sessions' `synced_offset`, so its rules are unchanged |

- The trigger is the lag of the committed synced offsets, not a heartbeat, so it also covers a full or
  slow disk and a sink that is still repairing. Results that are consumed within 500 ms are never
  synced, and so never copied.
- A source fetches from the checkpoint on first, and its `synced_offset` covers only that range. With
  the sinks' meaning, payload would stay retained until all older results were copied.
- A source keeps its copies until they are consumed. Releasing them when both sinks report them would
  rely on the report of a sink that has lost its disk and not yet restarted. The backlog bound counts
  these results, so a source still stores at most that bound.
- A source's copy can have gaps. A sink therefore ends a range that it considers lost where any
  source's copy resumes.

Measured once each: ten processes on one 32-core machine that ran other builds (load average about
40), ext4, code 2+1, 100,000 events/s of 40 features, 2% labels, `backlog.max_bytes` of 512 MiB, one
reading and one idle subscription. One sink was killed and its directory deleted.

| | 0.2.0 | With the copy |
| --- | --- | --- |
| Backlog growth after the failure | 46 MiB/s | 6 MiB/s |
| Refusals | The bound was reached after 12 s | None in 3.75 million events |
| Second copy of the 0.8 million older results | Never | Within 2 s |

Then the other sink was destroyed too. Both started empty, and the idle subscription read all
3,750,000 results. The copy has one request of 1 MiB in flight; its throughput at 1.5 million events/s
is not measured.

## Refused sends

A source commits records in order, so one `StoreRecord` or `StoreOutcome` that a full send queue
refused delayed every acknowledgement until the 400 ms timeout or the producer's failover. Both are
now sent again within a few milliseconds. `RefusedSendTest` also refuses one message of each other
kind on an event's path; existing timers recover those within 100 ms, so they are unchanged.
