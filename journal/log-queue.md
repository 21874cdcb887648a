# A node never waits for its log

**Problem.** With the reader of standard error stopped, the first log line after a processor's failure blocked a sink's role thread, and all output with it.
A failed node also blocked in its last message instead of exiting.

| Option | Result |
| --- | --- |
| Logback's `AsyncAppender` with `neverBlock` | Not built. It counts no dropped lines, misses `java.util.logging` (gRPC) and the failure handler, and is a larger library to load in each of 400 processors |
| `O_NONBLOCK` on the descriptor | Not built. The flag is shared with every process that has the same pipe, and a short write tears a line |
| A bounded queue behind `System.err` | Chosen: one class and one idle thread cover every Java writer |

The queue holds 256 KiB, and drops whole lines. A failed node waits at most 200 ms for it.

**Limit.** The JVM writes its own warnings and its out-of-memory message directly. `/live` fails for a node that is stuck in one.
