# A history that could not be verified counted as verified

- **Found by** independent model testers (consensus, recovery, resizing, the operator's tools and the data path).
- **Symptoms**
  - Two controllers started with unmounted volumes. The third, short log was admitted, got a higher term, and later replaced both complete logs.
    The same happened if running witnesses connected 3 s late, or if an old `cluster.yaml` made the controllers refuse their connections.
  - A controller's copy from before a restore replaced both current logs, or, with equal terms, was spliced into them.
  - A sink with a directory that a restore had discarded was accepted, and served the discarded events' results.
- **Cause:** three controllers' reports admitted a log once 500 ms had passed without witnesses, and restarted witnesses reported nothing. A hash was compared only
  while the controllers had that entry in memory. A restore reused terms.
- **Fix**
  - The metadata keeps a lineage of random tokens, which verifies a position of any age. Sources and sinks check each snapshot against their mark or state.
  - Witnesses report their mark. Unless both peers are admitted, a controller needs a quorum of marks, and the best log must contain them.
  - Beside two blank disks, only witnesses that kept running count. All three disks get a term before the first election, so a blank disk is a lost one.
  - A start without an admitted controller moves to a new, random term.
  - Until its first quorum, a controller accepts connections from any node of its cluster.
- **Rejected:** marks as proof that a sole log is complete. A mark is up to a second old, and after a power loss under load the third log lacks just the last milliseconds.
- **Tests:** `ControllerHistoryTest`, `AdmissionTest.replacesACopyFromBeforeARestore`, `AdmissionRuleTest`, `LineageTest`,
  `MetadataReplicaTest.acceptsOnlyASnapshotThatContinuesItsHistory`.
- **Cost:** metadata format 4 and protocol version 4. Controllers that start together elect no leader before sources and sinks report. With two controllers' disks lost
  and the witnesses restarted, the cluster waits for an operator. A node that was down for 4,096 segments is refused until its directory is emptied.
- **Limits:** two histories that both diverged under an earlier release have no tokens, so their marks are compared as before. Two old copies and a third log that lacks
  only commits after every mark are indistinguishable from a restore.
