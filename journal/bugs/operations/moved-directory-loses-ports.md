# `cluster status` took another cluster's nodes for its own

- **Found by:** an independent model tester (operator's tools).
- **Symptom:** A stopped cluster was renamed, and a new one took its ports. `cluster status` of the stopped one said `running`.
- **Cause:** Any answer to `/health` counted.
- **Fix:** The commands name the cluster and the node in a request header, and another node answers 421.
- **Open:** A renamed directory still loses its claim on the ports, so it cannot start while the other cluster runs.
- **Test:** `HttpAccessTest.anotherClusterWithTheSameAddressesIsStopped`.
- **Cost:** None.
