# A subscriber kept the sink pairs of a history that a restore had discarded

- **Found by:** an independent model tester (clients).
- **Symptom:** A pair was added and removed after a backup, while no event arrived. The backup was restored and a pair was added again. `consume` and a Python subscriber with a
  filter ran throughout. Each delivered 200 of 300 results, reported no error, and committed past the others.
- **Cause:** A subscriber ignored every list of pairs below the highest version that it had seen, and a restore reuses versions. So it never read the new pair. Its history token was valid, since it had read no discarded result.
- **Fix:** Versions order only the lists of one history. Every restore changes the `result_token` of later results. At a changed or first token, both clients take the list of that response's call, before they deliver its results.
- **Rejected:** Taking every call's latest list. A lagging sink and a current one would then restart the readers in turn.
- **Test:** the two traces "after a restore" in `clients/subscriber-traces.txt`.
- **Cost:** After a controller's restart, a lagging sink's list can restart the readers once more.
- **Related:** [a backup whose sinks were all removed after it](clients-miss-restored-nodes.md).
