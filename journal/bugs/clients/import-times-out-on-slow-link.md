# A hashed model could not be imported over a slow link

- **Found by:** an independent model tester.
- **Symptom:** At 40 Mbit/s, every import of 16 MiB failed after 30 s with `DEADLINE_EXCEEDED`.
- **Cause:** An attempt ended after 5 s, and a second one started after 200 ms. So two uploads shared the link, and each restarted from its first byte. An export and a backup's reads had fixed timeouts too.
- **Fix:** In Java, these calls count their timeout and their hedge delay from the last byte of progress (`UnaryCaller.callBulkMethod`). gRPC reports received bytes, and `SendMonitor` the socket's writes. Python's gRPC reports neither, so `BulkAttempt` runs the call as a stream: the request's iterator shows the end of the upload, and the headers the start of the response. The timeout does not expire during either transfer.
- **Tests:** `SlowTransferTest`, `test_slow_import.py`, `test_slow_export.py` and `test_slow_link.py`.
- **Cost:** A large import moves on from a paused sink after 2 s in Java, and 5 s in Python. There, a sink that falls silent during a transfer ends it only by the pings, after up to 20 s. A ping also fails if it waits over 10 s behind the transfer's buffered bytes. An independent model tester reached that at 250 kbit/s; it is an expected failure in `test_slow_export.py`.
