# After one failed sync, the index forgot later keys

- **Found by:** an independent model tester (files).
- **Symptom:** A thin volume was briefly full. After a remount, 500 committed keys were sent again.
- **Cause:** The next run read the failed record from the page cache and appended after it. On disk it was zeros, which counted as the end of the log.
- **Fix:** A process writes and syncs the last record again before it uses it. An invalid record before a valid one is damage. A failed write names its file.
- **Tests:** `SharedLogFileTest`.
- **Cost:** One more sync whenever a process reads records of another.
- **Rejected:** Truncating after a failed sync, which misses a process that is killed between its write and its sync.
