# Subscribers failed with DATA_LOSS while a paused source had the results

- **Found by:** an independent model tester (results and subscribers).
- **Symptom:** One sink was down, so a source copied the results. The other sink lost its disk, and both sinks started while that source was paused. After 5 s, Java and Python subscribers failed with `DATA_LOSS`, whose message offered to skip all 20,000 results. They were readable once the source resumed.
- **Cause:** `LostResults` needed only the other sink's report of a gap, and treated a source that did not answer as one without a copy.
- **Fix:** `DATA_LOSS` needs every source's report that it lacks the result. Until then subscribers wait, and the sinks log the sources that have not answered. `/health` and `sink_lost_results` still report a result that no running node has.
- **Test:** `StorageFaultTest.reportsNoLossWhileTheSourceWithTheOnlyCopyIsDown`.
- **Cost:** After a real loss, subscribers wait instead of failing while any source is down.
