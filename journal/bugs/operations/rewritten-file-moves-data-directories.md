# A rewritten `cluster.yaml` moved the data directories of other hosts

- **Found by:** an independent model tester (the operator's tools).
- **Symptom:** With `data_directory: ../data/ID`, `replace-host` wrote absolute paths of the operator's machine. The printed steps then restarted each node with an empty
  directory, and 1,000 acknowledged events ended in `DATA_LOSS`. After `resize` and a stop of every node, the original nodes served as an empty cluster.
  Conversely, an absolute path below the operator's directory became relative, also that of `cluster init --data-root`.
- **Cause:** The reader resolved each path, and the writer chose its form from the location of its own copy of the file. Other hosts have the file in other directories.
- **Fix:** A rewrite keeps each path relative or absolute, and an added node takes the form of its role's last node. An absolute `--data-root` stays absolute.
- **Test:** `HostReplacementTest.keepsEachPathRelativeOrAbsolute`, `ClusterConfigFileTest.writesAnAddedNodeWithThePathFormOfItsRole`,
  `ConfigGeneratorTest.keepsAnAbsoluteDataRootBelowTheClusterDirectory`.
- **Cost:** A rewrite parses the file once more. Data below an absolute `--data-root` no longer follows a move of the cluster's directory.
