# A moved import copied dead letters again

- **Found by:** an independent model tester.
- **Symptom:** After `--move-from`, the invalid records of the last second were in the dead-letter topic twice: 31 of 798.
- **Cause:** The group with the copied offsets and the transactional id contained the origin's token, and a move draws a new one.
- **Fix:** A moved origin keeps the previous token for the dead letters, so the new import reads those offsets and fences their writer.
- **Test:** `MoveTest.copiesADeadLetterOnceAcrossAMove`, `ImportOriginTest.keepsTheLetterTokenThroughEveryMove`.
- **Cost:** A moved origin has the format 22, with 8 more bytes, which earlier releases refuse.
- **Rejected:** Ids without a token. Two clusters that import one topic would fence each other.
