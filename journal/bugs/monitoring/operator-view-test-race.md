# `OperatorViewTest` depended on the delays that preceded it

- **Found by:** One failure at a very high machine load, whose output was not kept. This race may not be the one that caused it; 9 busy loops on the test's 3 cores did not reproduce a failure.
- **Symptom:** With `sink-0` stopped for 700 ms just before it, `namesSlowControllersAndNotADeadProcessor` timed out.
- **Cause:** The test delays one event by 800 ms. The dashboard names the dominant delay of the last seconds, and a sink's own stall dominates from half of the longest stage. It hid the controllers' delay until that had expired too.
- **Fix:** Before each pause, the test waits until `/status` has no delay that could hide it. The pause and the assertions are unchanged, and the test passes with the same stop of `sink-0`.
- **Open:** A stall of the sink of over 400 ms during the pause can still hide it.
