# Runs in scoring, and the drain of a backlog

## Problem

At 1.5 million events/s, `ScoringPipeline` took 6.4% of a sink's samples beside 6.7% for the decoding itself, and each run woke two workers. After a pause of all processors at 6 million events/s, the backlog took over 11 s to drain.

## Bookkeeping

The profile showed that most of the 6.4% was paid per poll, for streams over empty lists, and little per micro-batch. One task object per run could thus have saved at most 2% of the nodes' CPU time.
It was not built: checkpoints, versions, skips and repairs all fall inside runs, so it would still need an array of micro-batches for each of its fields. `Attempt` remains the run's object.

| Item | Before | Now |
| --- | --- | --- |
| Worker tasks for decoding | One per 8 micro-batches | One per 32, so one per run at 1.5 million events/s |
| Views of the replies | Role thread | Worker |
| Stage timers | Four samples per micro-batch | Four per run |
| Choice of the holder, expected replies, rates of `PlanSelector` | Per micro-batch | Per run or message |
| A reply's task | A map with boxed keys, and a closure | An index (`TaskWindow`) |
| A poll without new input | Three streams | Checks of empty lists |

These were not timed: the machine was shared, and its steal of 4 to 6 cores exceeded the expected gain.

## The drain

Simulation: 2 sources, 15,000 events/s, all 24 processors paused for 2 s, and then 8 MB/s of pieces per holder. One seed, `lookahead`; `handoff` differs by at most 200 ms and 20% of the messages.

| Variant | Lag after 400 ms | Drained after, ms | Messages of pieces until then |
| --- | --- | --- | --- |
| Before | 1,138 ms | 600 to 800 | 3,468 |
| Only whole runs | 1,253 ms | 600 to 800 | 3,336 |
| Only no penalty | 2 ms | 200 to 400 | 2,394 |
| Both | 0 ms | 200 to 400 | 2,232 |

- **No penalty.** A sink penalizes the holder of the oldest micro-batch if that has no reply, and for 200 ms then requests all of that holder's runs from the other one. It did so throughout the outage, although it
  suspected the processors. The holder still dispatches unasked, so its runs were dispatched twice, outside the hedge budget, while the whole backlog entered the window. The penalty now needs k available processors.
- **Whole runs.** A window that ends inside a run splits its dispatch, and each finished part opens the window for a part that is split again. Holders and sinks now end the window at a run boundary, unless
  that leaves more than a quarter unused (`RunBoundaries`).

**Wrong guess:** that those splits caused the surplus of messages. They explain 7%; a log of the dispatches showed the repairs.

## The end of a penalty

The same duplicates failed two simulation tests after unrelated changes had shifted their timing. A penalty is now not renewed while the holder is unavailable anyway, since it then outlasted a
partition by 200 ms (`SinkPairFaultTest`: 1.29 dispatches per micro-batch, against a limit of 1.2). It also ends when the holder's own dispatch completes a micro-batch first.

`CongestionTest` with `lookahead` and 2.5 MB/s for manifests requires 175,000 results. That link carries about 83% of the load, and the hedges of the first 750 ms decide the rest. Thousands of results, with limits within 1% of that bandwidth:

| Variant | Results |
| --- | --- |
| Before | 159, 162, 169 |
| No penalty while other manifests of the holder arrive | 162, 176, 176 |
| No penalty at all | 173, 178 |
| No hedge for 50 ms while the holder sends anything | 174, 184 |
| A repair does not replace the waiting dispatch | 163, 164, 168, 170 |
| The penalty ends when the holder's own dispatch wins (chosen) | 165, 177, 185 |

So that row still has no margin.

## Open

A holder that is only slow from an overload is penalized too, and its runs are dispatched twice until one of its own wins. Before that rule, in one run on 32 cores with a steal of 1.2, `lookahead`
drained 4.3 million events/s and never recovered, while `handoff` without steal recovered in 7.0 s at 6 million/s. The duplicates may explain that; it was not reproduced.
A penalized holder should stop its unasked dispatches, for which it needs the penalty and its end in `SinkProgress`.
