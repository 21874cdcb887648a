# After a power loss, two controllers do not resume

- **Found by** reading the journal. Open.
- **Cause:** a controller may start with an old copy of its disk. Two starting controllers then see the same in two cases: both are current, or one is an old copy and the
  other was behind while the third committed. Restarted witnesses do not tell these apart, since their marks lag by up to a second. Resuming would lose acknowledged events in the second case.
- **Failed attempt:** admit two controllers with nonempty disks if all four witnesses report and the better log has all their marks. In the simulation, one controller stopped 100 ms before
  the power loss, and another started with a copy of its disk from that moment. The two resumed and released a second history of 84 entries. The present rule waits in that run.
- **Why no rule can work:** in that run, the only synced record of the last commits is on the third controller. The two controllers and the witnesses' marks are as after a run in which those
  commits never happened. Payload on the holders cannot decide it, since a position or a model change has none.
- **A fix would need** a third synced record of each commit before it has an effect: a mark on the witnesses of two hosts, one more sync in series before every acknowledgement and result. That redesign of the release path was not built.
- **Remedy:** start the third controller, with an empty `data_directory` if its own is lost.
- **Test:** `AdmissionTest.resumesWithTwoControllersAfterAPowerLoss`, an expected failure.
