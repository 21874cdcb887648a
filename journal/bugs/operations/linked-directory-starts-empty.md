# A cluster that was started through a symbolic link started empty

> Superseded by [Forming a cluster needs a marker](../../cluster-format.md).

- **Found by:** an independent model tester (review of the operator's tools).
- **Symptom:** With `data_directory: ../data/ID`, a cluster ran as `volume/prod`, and later through the link `prod`. It served as a new cluster, without its 1,000 acknowledged events.
- **Cause:** `..` was removed lexically, so it named the parent of the link, not that of the file's directory.
- **Fix:** A source, sink or controller refuses to create a data directory for which the two differ. Following the link instead would move the data of clusters that have always been started through it.
  Such a cluster keeps running; if an earlier release created it, a start by the real path still finds no data.
  That stays open as an expected failure in `NodeMainTest`: nothing under the real path records the link, so the start equals that of a new cluster.
  A source of b1ccc64b that ran through the link changed no name, size or modification time under `volume`. Only refusing every new `data_directory` with `..` would cover it, and that also refuses new clusters and replaced disks.
- **Test:** `NodeMainTest.aNewDataDirectoryAboveALinkedClusterDirectoryIsRefused`.
- **Cost:** A node without a data directory parses the file twice.
