# How the dashboard finds the cause of late results

## Problem

When results were late, the page of 0.3.0 listed every failed node, or else advised reading the logs. So a dead processor
that the code tolerates was blamed for a slow disk. A paused or starting sink saw all connections closed, and reported an
outage. The verdict covered 5 s and the printed percentiles 60 s, so they contradicted each other.

## Decisions

The alternatives were rejected by reasoning; none was built.

| Topic | Chosen | Rejected |
| --- | --- | --- |
| Figure per stage | The recent maximum of each stage's timer | A mean hides the 0.1% of events that make the verdict |
| Which stage | The most upstream cause among those with half of the longest time | The longest: `decode` and `queue` include the wait for earlier micro-batches, and exceed their cause by a few ms |
| Which node | Sync times per holder, and pings while an event has waited over 100 ms | Permanent pings wake 400 idle processors. The time since a node's last message does not tell slow from idle |
| Period | 10 s for the verdict and the percentiles | With 60 s, one stall keeps the warning for a minute after the repair |
| A slow sink | The longest gap between its own polls, or every node answering late | A majority of late nodes blames the sink for slow processors |
| Quality after a change | Restarts at an import or rollback | At a job update too: that loses the 6-hour reference just when a wrong scaling would show as a shift |

## Failures

- With 3 of 10 processors stopped for 400 ms, the page named `commit` at 87 ms: the sink had recorded no stage of the
  stalled micro-batches. The time from commit to result is now a stage of its own, `scoring`.
- Paused controllers were never named. Their connections time out before they resume, and the unanswered ping was
  forgotten with the connection.
- A late label carries the prediction of whichever model served it, with no version. After a rollback the loss can thus
  still judge the replaced model, and the page says so.
