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

## Open

A holder that is only slow from an overload is penalized too, and its runs are then dispatched twice, with the other holder reading them from its disk. That may explain one run on 32 cores with a steal of 1.2, in which `lookahead`
drained 4.3 million events/s and never recovered, while `handoff` without steal recovered in 7.0 s at 6 million/s. A penalized holder should stop its unasked dispatches. It needs the penalty and its end in `SinkProgress`.
