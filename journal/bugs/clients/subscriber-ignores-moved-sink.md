# A running subscriber ignored the new address of a moved sink

- **Found by:** an independent model tester (results and subscribers).
- **Symptom:** With two sink pairs, after `cluster replace-host` for one sink and all its steps, running Java and Python subscribers stalled when that sink's partner was killed.
- **Cause:** `sink_pairs_version` counts only the state changes of pairs, and the clients ignored a list of the version that they had.
- **Fix:** The clients use the addresses of all lists of the highest version.
- **Rejected:** Raising the version at a move. Each sink lists the addresses of its own file, so one that has not restarted would send the old address under the new version. The log's addresses cannot be listed instead, since those of a restored copy name the original cluster.
- **Test:** The trace `a list of the same version adds the address of a moved sink` in `clients/subscriber-traces.txt`.
- **Cost:** A subscriber keeps retrying the old address until the next version or its own restart.
