# After a power loss, two controllers do not resume

- **Found by** reading the journal. Open.
- **Cause:** a controller may start with an old copy of its disk. Two starting controllers then see the same in two cases: both are current, or one is an old copy and the
  other was behind while the third committed. Restarted witnesses do not tell these apart, since their marks lag by up to a second. Resuming would lose acknowledged events in the second case.
- **Failed attempt:** admit two controllers with nonempty disks if all four witnesses report and the better log has all their marks. In the simulation, one controller stopped 100 ms before
  the power loss, and another started with a copy of its disk from that moment. The two resumed and released a second history of 84 entries. The present rule waits in that run.
- **Why no admission rule can work:** take two runs that are equal up to a time t, at which controller A stops. In run 1, the power fails at t. In run 2, B and C commit a new subscription, which is acknowledged;
  the power fails before the next mark, and B starts with a copy of its disk from t. That entry has no payload and no result, so every disk except C's is the same in both runs.
  A rule that resumes without C in run 1 therefore does so in run 2, after any timeout, and loses the entry.
- **Not a regression:** on real processes, two controllers of b1ccc64b also wait after every node was killed.
- **A fix would need** a third synced record of each commit before it has an effect: a mark on the witnesses of two hosts, one more sync in series before every acknowledgement and result. That redesign of the release path was not built.
- **Remedy:** start the third controller, with an empty `data_directory` if its own is lost.
- **Test:** `AdmissionTest.resumesWithTwoControllersAfterAPowerLoss`, an expected failure.
