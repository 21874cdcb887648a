# After a power loss, two controllers do not resume

- **Found by** reading the journal. Open.
- **Cause:** a controller may start with an old copy of its disk. Two starting controllers then see the same in two cases: both are current, or one is an old copy and the
  other was behind while the third committed. Restarted witnesses do not tell these apart, since their marks lag by up to a second. Resuming would lose acknowledged events in the second case.
- **A fix would need** a synced mark on two witnesses before each acknowledgement, which adds a third sync to every commit. It was not attempted.
- **Remedy:** start the third controller, with an empty `data_directory` if its own is lost.
- **Test:** `AdmissionTest.resumesWithTwoControllersAfterAPowerLoss`, an expected failure.
