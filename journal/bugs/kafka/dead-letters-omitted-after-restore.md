# After a restore, the import passed invalid records that it had never copied

- **Found by:** an independent model tester.
- **Symptom:** A run with `--allow-absent-features` accepted 20 records between two runs without it. After a restore, they got neither a result nor a dead letter.
- **Cause:** The stored range of copied offsets was extended to each new letter, over whatever other runs had read in between.
- **Fix:** Each run adds only the offsets that it has read, from its first invalid record on.
- **Test:** `DeadLetterWriterTest.copiesARecordBetweenThoseOfTwoEarlierRuns`.
- **Cost:** A restore to before the last 96 ranges repeats earlier letters.
- **Not chosen:** starting the one range again in each run, which repeats letters after any restart and restore.
