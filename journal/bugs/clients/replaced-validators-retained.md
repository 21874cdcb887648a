# A source retained the validators of replaced jobs

- **Found by:** an independent model tester (core).
- **Symptom:** After 80 updates of a job with 16,384 features, the two sources had 218 and 306 MB live in heaps of 384 MiB. Neither crashed, but little remained for a backlog.
- **Cause:** The cache kept 64 validators of any size, also for jobs against which no request is validated again.
- **Fix:** It keeps only those for the latest job. Their columns belong to jobs that are never evicted, whose total size is bounded. The same run leaves 135 MB.
- **Test:** `WideJobUpdateTest.aSourceKeepsNoValidatorOfAReplacedJob`.
- **Cost:** None.
