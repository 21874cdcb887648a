# `cluster stop` exited 0 while nodes ran

- **Found by:** an independent model tester (recovery).
- **Symptom:** With nodes under a service manager it printed "Stopped 0 nodes", so the documented backup copied a running cluster. Neither of two such archives restored.
- **Cause:** The command knew only pid files.
- **Fix:** After it has ended its own processes, it connects to the address of each selected node, and succeeds only if each connection is refused. A health query would need a certificate and miss a paused process.
- **Test:** `ExternalNodesTest.aClusterIsNotStoppedWhileANodeListens`.
- **Cost:** Without `--host`, the command fails while another host runs nodes or cannot be reached, after up to 3 s.
