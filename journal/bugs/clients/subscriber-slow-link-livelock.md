# A subscriber on a slow link got no result

- **Found by:** an independent model tester (clients).
- **Symptom:** At 2 Mbit/s, each response of a backlog was cancelled after 2 s and requested again.
- **Cause:** The timeout was fixed. So was the 5 s after which a waiting merge restarted its readers, which was also how long a paused reader took to learn that a pair had left.
- **Fix:** The timeout doubles at each expiry, and then follows the transfer time. The merge restarts only while one reader is paused and another unavailable, after 100 ms, doubling to 5 s.
- **Later fix:** In Java, each HTTP/2 frame of a response restarts the timeout (`ResponseProgress`). At 2 Mbit/s, a first micro-batch of 500 KB then arrived after 8 s, and before not within 30 s.
- **Not fixed:** Python's gRPC reports no received bytes; `test_slow_link.py` shows that as an expected failure. Its keepalive timeout would count from the last byte, but in the version of its source that was read, `grpc_chttp2_end_write` starts that timer only if it is already running.
- **Test:** Traces in `subscriber-traces.txt`, `PairMergeTest` and `SlowResponseTest`.
- **Cost:** After a connection was silent for a time, its next replacement can take as long again.
