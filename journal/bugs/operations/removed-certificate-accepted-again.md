# An isolated or starting node accepted a removed node's certificate (partly open)

- **Found by:** an independent model tester, by reading.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| A processor that had heard from no member for 10 s served a removed source again | A removal expired by the clock, so that a restore could undo it | Only time in which members send other messages counts | `ProcessorRoleTest` |
| A controller, source or sink that had not read the log showed `/metrics` to a removed node | An unread log looked like one without removals | Until then, it admits only the nodes of its `cluster.yaml`, as the transport of sources and sinks does | `HttpAccessTest` |

- **Cost:** a processor that runs through a restore, against the manual, must be restarted if it knows every restored source and sink as removed.
- **Open:** a starting processor accepts a removed node until a member's next notice. Until it has read the log, another node accepts one that its file still lists, and a controller takes any node's witness report.
  `ProcessorRoleTest` has an expected failure for the processor.
- **Rejected, not built:** admitting only the nodes of the processor's file. It would refuse every source that was added later, and a stale file lists the removed one anyway. A processor stores nothing and dials no controller,
  so it has no trusted list. A renewal of the authority now ends such a key's access without a stop.
