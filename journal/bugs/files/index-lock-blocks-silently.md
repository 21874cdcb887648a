# A suspended `produce` blocked the others silently

- **Found by:** an independent model tester, from the code.
- **Symptom:** Every other run waited without output.
- **Cause:** It held the lock of the index.
- **Fix:** After 10 s, a waiting run names the lock. It keeps waiting, since the holder may resume in the middle of a write.
- **Tests:** `InputOverlapTest.namesTheLockOfTheIndexWhileAnotherProcessHoldsIt`.
- **Cost:** None.
