# The eighth process exited after a pause

- **Found by:** an independent model tester (clients and connectors).
- **Symptom:** A paused export that had lost its slot reported 8 other processes, although 7 ran.
- **Cause:** A member that died during the pause looked live for one timeout, and only a starting process waited for that.
- **Fix:** A process that loses its slot waits for one timeout before it takes another.
- **Test:** `MemberTableTest.aPausedMemberThatLostItsSlotTakesThatOfAMemberThatDiedMeanwhile`.
- **Cost:** Such a process rejoins 0.5 s later.
