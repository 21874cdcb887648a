# Retries of large proposals saturated the controllers' links

- **Found by** an independent model tester (consensus).
- **Symptom:** on 1 GbE, one freeze of a job with 16,384 features stopped acknowledgements for over a minute.
- **Cause:** a proposal of 1 MB was repeated to all controllers every 50 ms, each copy was forwarded to both peers, and the leader appended a duplicate every 90 ms.
  The queues then cost the leader its quorum, which sustained the retries.
- **Fix:** beyond 16 KiB, a retry waits 250 ns per byte, and up to four times that. A follower forwards only to its leader, which drops a repeat of an uncommitted entry.
- **Tests:** `CommandChannelTest.repeatsALargeProposalAtAFractionOfTheLinkRate`, `ControllerRoleTest.forwardsAProposalOnlyToAKnownLeader` and `submitsNoRepeatOfAnUncommittedProposal`.
- **Cost:** a lost proposal of 1 MB is repeated after 0.3 s, unless a new leader announces itself earlier.
