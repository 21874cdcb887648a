# A row of sums was an event if a row of averages followed it

- **Found by:** an independent model tester.
- **Symptom:** `job init` chose scales 47 times too large, and `produce` sent both rows.
- **Cause:** Only the last row was compared with the sum of the rows above it.
- **Fix:** Each row is. One matching column refuses any of a file's last 5 rows, and two refuse any row, also of a pipe. One column does not suffice elsewhere, since a heavy-tailed column can equal its running sum by chance.
- **Test:** `TotalsRowTest.refusesTheSumOfOneColumnOnlyAmongTheLastFiveRows` and the two tests after it.
- **Cost:** A chance match is more likely than before, and needs `--no-totals-rows`.
