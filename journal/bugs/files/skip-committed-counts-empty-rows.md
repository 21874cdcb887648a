# `produce --skip-committed` repeated rows of a file that an earlier release had sent

- **Found by:** an independent model tester (review of the file commands).
- **Symptom:** A file with 10 empty rows and no id column was refused after the upgrade. The option that the message advised sent 9 rows again.
- **Cause:** [Empty rows are events now](empty-row-shifts-ids.md), and the stored count excludes them.
- **Fix:** If the hash differs and an empty row would be skipped, the count is ambiguous, so `produce` refuses and names the edit that resolves it. Resuming under the earlier reading was rejected, since it would keep shifting the ids.
  [A later fix](earlier-empty-rows-not-resumed.md) replaced that refusal.
- **Test:** `InputIdentityTest.skipsByACountOfAnEarlierReleaseWithoutTheEmptyRows`.
- **Cost:** None remains.
