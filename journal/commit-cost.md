# The cost of a commit

## Problem

The controllers of 0.2.0 used 3.1 cores for 250 proposals a second. A profile at 100,000 events/s had
no hot method: 28% was the kernel, most of it context switches. The role and transport threads
together took about 40% of a controller. A commit needed 31 messages besides Raft's own four.

## Changes

| Change | Its own effect, by count or profile |
| --- | --- |
| A witness reports to the announcing controller only, and only the leader announces unasked | 15 messages instead of 31. The followers still get each report within 20 ms, and the release rule is unchanged |
| The role runs on the transport's event loop | No switch of threads per message; the role thread had woken 600 to 700 times a second |
| Ratis's metrics are discarded | Their skip lists were about 1% of the samples. One dependency less |
| The interval between proposals follows the size of the last: 0 after one command, 16 ms from four on, instead of always 8 | Half the proposals under load, for 4 ms more latency on average. Consecutive single events no longer wait |

The changes were timed only together, beside changes to the data path, on a 32-core VM with ext4 and a
load average that rose from 22 to 109. Three alternating runs: 100,000 events/s, label share 0.02.

| | Before | After |
| --- | --- | --- |
| The controllers' CPU seconds, as `bench` reports them for 8 s | 28.2, 20.2, 11.6 | 16.3, 11.6, 9.1 |
| Median latency, ms; only the first pair had about the same load average | 19, 14, 92 | 24, 96, 212 |
| One event on an idle cluster, medians of 60, ms, in other runs | 19 to 37 | 19 to 67 |

So no gain for a single event was shown. `experiments/start-time/measure.sh` measures it, and needs an
idle machine.

## Rejected, and wrong guesses

- Proposals to the leader only would save two more messages, but a new leader could not submit the
  last proposals before their retry.
- Ratis seemed to send a second request for the commit index. Its source shows that it does not.
- The client's linger of 1 ms seemed to delay a single event. An idle producer already skips it.
- No poll delays a single event: a role polls after every message.
