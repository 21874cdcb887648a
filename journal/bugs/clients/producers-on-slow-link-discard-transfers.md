# Many Java producers on a slow link committed almost nothing

- **Found by:** an independent model tester.
- **Symptom:** 400 producers of one process committed 0 to 2% of a link of 10 Mbit/s.
- **Cause:** HTTP/2 interleaved a bundle of 256 KiB from every producer, so none arrived within the answer timeout. Each expiry discarded the partial message, and each hedge sent another copy over the same link.
- **Fix:** `SendMonitor` follows the socket's writes. While a shared connection has a backlog, a producer has one request on it at a time. While an old backlog still moves, its calls do not time out, and a request is not hedged onto another such connection.
- **Result:** 48% of the link's rate from 10 to 50 s after the start, in one run; 4 producers reach 71%. 178 producers had no commit by then. The hedges of the first 500 ms, before the link counts as slow, probably explain both.
- **Rejected:** A queue of producers for each connection. One that waits there has no attempt, so it would neither hedge nor time out when the source is paused.
- **Tests:** `SlowLinkTest` and `SendMonitorTest`.
- **Cost:** A connection that dies within 10 s of moving a backlog of 500 ms is replaced after up to 10 s instead of 2. Hedges do not wait for that, unless the other source's connection has such a backlog too.
