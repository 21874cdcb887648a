# `declare-lost` beside an old disk lost the last commits

- **Found by** an independent model tester, from the journal; reproduced in the simulation.
- **Symptom:** after a power loss, one controller was declared lost, one had a copy from 3 s earlier, and the third lacked only the last commit. They started another history.
- **Cause:** the history marks verified only the longer log, and may lack the last second. Nothing showed that the shorter log was an old copy, of any age, and not that of a lagging controller.
- **Fix:** from cluster version 6 on, each controller tells the sources and sinks how many entries it has synced, and their marks record that. Beside a declaration, a log with fewer counts as a lost disk, so the controllers wait.
- **Tests:** `ControllerHistoryTest.admitsNoSlightlyShortLogBesideAnOldCopyAfterADeclaration`, and `resumesBesideALaggingControllerAfterADeclaration` as its control.
- **Cost:** about 4 bytes per `MetadataEntries`, and no further sync. The controllers also wait where the longer log happens to be complete.
- **Rejected:** refusing every log that lacks a mark. That also refuses a controller that was only down.
- **Still open:** a copy that is newer than the last marks, so from about the last second (`admitsNoSlightlyShortLogBesideARecentCopyAfterADeclaration`, an expected failure).
  Every remaining disk then equals that of a power loss at the time of the copy, apart from payload that may be uncommitted. So a fix must sync each commit on a third disk before its delivery:
  on the third controller or, while that lags, on two witnesses. That changes the latency of every commit, and was not attempted. [No refusal can replace it](../../declare-lost.md#why-no-admission-rule-can-detect-a-recent-snapshot).
