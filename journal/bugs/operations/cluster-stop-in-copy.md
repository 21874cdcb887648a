# `cluster stop` in a copied directory stopped the original

- **Found by:** an independent model tester (recovery).
- **Symptom:** After `cp -a prod copy`, `cluster stop copy` ended every node of `prod`.
- **Cause:** A pid file identified a process, but not the directory that owned it.
- **Fix:** The file also holds its own device and inode. A path would have lost the nodes of a renamed directory.
- **Test:** `DetachedProcessTest.followsARenamedPidFileButNoCopy`.
- **Cost:** A fourth field. Files with three are still read; earlier releases do not read the new ones, and so cannot stop these nodes.
