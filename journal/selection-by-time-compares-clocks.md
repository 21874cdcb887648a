# A selection by time compares the clocks

**Problem.** The sinks' wall clocks date the model versions. If one has been slow for all kept versions, their times are in order, and `--at` [selected a later version](bugs/model/slow-clock-selects-later-version.md) without an error.

| Option | Outcome |
| --- | --- |
| The request carries the client's time, and the sink compares | A request is repeated unchanged for up to 30 s, so an outage would look like a wrong clock |
| The response of `ExportModel` carries the sink's time | Checks only the sink that answers. The saved times can be those of the other one |
| **`ListSinks` reports each sink's time, and the client compares** | Chosen. The call needs no quorum. Only the distance from the interval between the call's start and end counts, so latency causes no refusal |

`AdminClient.exportModel` does this for a selection by time, which covers `model export` and `model rollback`, and refuses a difference of over 5 s. A sink that does not answer within 2 s is left out, so that a rollback stays possible during its outage.

**Why the rest cannot be fixed.** Take a run whose clocks were an hour slow and were corrected after its last version, and a run an hour earlier with correct clocks that has been idle since. They store the same times, and their clocks now agree with the client's.
The uptime of the sinks does not separate them either, since a stop of the cluster explains any gap. Only a trusted clock at the time of each version would, and no node has one. `--version` uses no clock.

**A time after the latest version, while scoring is stopped, stays refused.** The sink has unscored entries, and cannot tell whether another sink has scored them before that time. Answering with its own latest version could be wrong, and `--version` selects that version exactly.

**Tests.** `AdminClientTest` for the comparison, and `WallClockTest` for the reported time and the refusal.
