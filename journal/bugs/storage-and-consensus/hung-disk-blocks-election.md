# A controller with a hung disk blocked two working ones

- **Found by** an independent model tester (consensus), and by reading the journal.
- **Symptoms:** nothing was acknowledged if the followers of a leader with a hung disk restarted in turn, or if that leader also lost its link to one follower.
- **Causes:** an unsynced vote postponed the election timeout without end, and only the hung controller's log reached the others' floor.
  In the second case, the follower in contact had no reason to suspect its leader.
- **Fix:** an unsynced vote no longer postpones the timeout once both peers ask for an election. A follower also suspects a leader that leaves its synced entries
  uncommitted for 250 ms; as always, it stands only if the other follower agrees.
- **Tests:** `FailoverTest.electsAControllerWithAHungDiskAfterItsPeersRestartInTurn` and `replacesALeaderWithAHungDiskThatReachesOnlyOneFollower`.
- **Cost:** none known.
