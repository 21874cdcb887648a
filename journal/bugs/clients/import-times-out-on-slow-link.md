# A hashed model could not be imported over a slow link

- **Found by:** an independent model tester.
- **Symptom:** At 40 Mbit/s, every import of 16 MiB failed after 30 s with `DEADLINE_EXCEEDED`.
- **Cause:** An attempt ended after 5 s, and a second one started after 200 ms. So two uploads shared the link, and each restarted from its first byte. An export and a backup's reads had fixed timeouts too.
- **Fix:** In Java, these calls count their timeout and their hedge delay from the last byte of progress (`UnaryCaller.callBulkMethod`). gRPC reports received bytes, and `SendMonitor` the socket's writes. Python's gRPC reports neither, so a call gets the time of its upload at 1 Mbit/s in addition.
- **Tests:** `SlowTransferTest` and `test_slow_import.py`.
- **Cost:** A large import moves on from a paused sink after 2 s in Java, and 5 s in Python. There, a sink that answers pings but not the import delays the failure by 8 s per MB.
- **Not fixed:** Python's export has the configured timeout, whatever its progress; `test_slow_export.py` shows that as an expected failure.
