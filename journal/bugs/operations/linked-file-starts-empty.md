# A cluster that was started through a link to its `cluster.yaml` started empty

> Superseded by [Forming a cluster needs a marker](../../cluster-format.md).

- **Found by:** an independent model tester (the operator's tools).
- **Symptom:** A plaintext cluster ran by `cluster start prod`, with the default `data/ID`. Its nodes were then started with `--config etc/cluster.yaml`, a symbolic link to that file.
  They created `etc/data/ID` and served as a new cluster, without its 1,000 acknowledged events (2 of 2 runs). A link to the directory kept them.
- **Cause:** Relative paths are resolved beside the link, and [the check for linked directories](linked-directory-starts-empty.md) covered only `..`.
- **Fix:** That check also refuses to create a data directory that exists beside the link's target. The same steps now end with a message that names both paths.
- **Rejected:** Following the link would move the data of clusters whose file has always been a link into a store of configuration files, and refusing every linked file would stop those after a lost disk.
  So data that was created beside a link stays there, and a start by the target's path does not find it, as with a copy of the file.
- **Test:** `ClusterConfigFileTest.refusesANewDataDirectoryIfTheTargetOfALinkedFileHasOne`.
- **Cost:** Two more file system calls at the start of a node without a data directory.
- **Still open:** That start by the target's path, `NodeMainTest.theTargetOfALinkedFileFindsTheDataBesideTheLink`. A file does not show its links, so a node would have to leave a marker beside the target,
  which can be read-only, or refuse every new relative directory beside a link. Neither was tried.
