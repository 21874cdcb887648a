# Many Java producers on a slow link committed almost nothing

- **Found by:** an independent model tester.
- **Symptom:** 400 producers of one process committed 0 to 2% of a link of 10 Mbit/s. 200 producers with separate connections took over 1 GiB of direct memory.
- **Cause:** gRPC copied a bundle of 256 KiB or more from every producer, and HTTP/2 interleaved them, so none arrived within the answer timeout. Each expiry discarded the partial messages, and each hedge sent another copy over the same link.
- **Fix:** `SendQueue` passes a connection's messages to gRPC in order, when the socket has room. A source sends `STATUS_RECEIVING` while bytes arrive and no request completes (`ProgressReporter`). A call's timeout counts from the last receipt of its oldest message, or of bytes before it. A hedge onto a connection with a backlog waits for twice its delay. Python's producer uses the reports too.
- **Tests:** `SendQueueTest`, `SlowLinkTest`, `ProgressReporterTest` and `test_slow_link.py`.
- **Cost:** A header and a status, which earlier nodes ignore and earlier clients never get. With a source of 0.5.0, only whole messages are progress, so the timeout still doubles at each expiry. The client's CPU time did not change measurably: 10.0 to 10.9 s against 10.4 to 11.8 s with 2 producers, and 13.5 to 15.7 s against 15.1 to 15.8 s with 200. Those were three alternating runs of 6 s, mostly compilation, on four busy cores. 4 producers, each with its own connections, committed 63, 64 and 73% of the link, against 71, 73 and 79% before. That may be a loss; its cause is unknown.

Each row is one run, with the link's share from 10 to 50 s after the start:

| 400 producers | Committed | Producers without a commit |
| --- | --- | --- |
| Progress from the socket's writes, with a grace of 10 s | 42% | 302 |
| The queue, and reports from gRPC's stream tracer | 80% | 125 |
| Reports from the source's socket | 83% | 73 |
| And one request until a call's first answer, while others wait | 80% | 32 |

- **Failed attempts:** The socket's writes show little, since the kernel took up to 1 MB of each connection. The stream tracer sees only whole frames of 16 KiB, and TCP gave some connections under 10 kB/s, so they still timed out.
- **Not fixed:** TCP shared the link very unevenly among the 16 connections, which probably explains the last 32 producers. 200 producers with separate connections commit 24% instead of 13%, with 284 MiB of direct memory instead of 1,038. None of them can know that the others share its link, so each hedges. No test shows that, because the same inputs are those of one slow source, for which the hedge is right.
