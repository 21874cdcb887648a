# A subscriber at 256 kbit/s got no result of a backlog for minutes

- **Found by:** an independent model tester (review of the core's fixes).
- **Symptom:** At 256 kbit/s, neither client got a result within 90 s.
- **Cause:** A backlog's first response had 1 MiB, which takes that link over 30 s, or twice that while both sinks send it. [The client's timeout](subscriber-slow-link-livelock.md) starts at 2 s, and each expiry discarded the partial response.
- **Fix:** A call's responses start at 32 KiB, and each is half as large again, up to the earlier size (`ResponseSizeLimit`). That applies to filtered calls too. An unfiltered response still has at least one micro-batch.
- **Test:** `ResponseGrowthTest`.
- **Cost:** On the event path, a new call sends its first 2.3 MiB in 9 responses instead of 3. A shared scan ends early while one of its calls is new. Neither was timed.

Results in 90 s, from real processes behind `tc tbf`, one run each:

| Link, kbit/s | Java, before | After | Python, before | After |
| --- | --- | --- | --- | --- |
| 512 | 20,000 | 70,000 | 40,000, from 61 s on | 65,500, from 2 s on |
| 256 | 0 | 31,000 | 0 | 28,000, from 1 s on |
| 64 | 0 | 3,000 | 0 | 7,000, from 32 s on |
