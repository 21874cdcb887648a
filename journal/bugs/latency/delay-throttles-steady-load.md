# A delay throttled a steady load

- **Found by:** an independent model tester, on separate machines with 2 sources.
- **Symptom:** At 1.5 million events/s and without a fault, results were up to 1.3 s late, while the sources used a quarter of their cores.
- **Cause:** The credit advanced only with the results, by a window of 80 ms of the recent rate. A delay above 70 ms lowered the admitted rate below the load ([the trace](../../two-sources.md#the-table)).
- **Fix:** The credit also advances at the load that the cluster has recently carried without throttling. Two sources now dispatch before the commit, which removes 15 ms of that delay.
- **Cost:** See [the changes](../../two-sources.md#the-changes-each-alone).
- **Test:** `SteadyLoadDelayTest` and `SteadyCreditTest`.
