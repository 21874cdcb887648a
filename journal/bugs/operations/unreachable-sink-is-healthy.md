# A sink that no node could reach was healthy

- **Found by:** an independent model tester.
- **Symptom:** A sink returned with an address that DNS did not have yet. It answered `/health` with 200, so a rolling restart stopped its partner, and the output paused for 15 s.
- **Cause:** Each skip to the checkpoint of its partner counted as progress, and nothing else required input.
- **Fix:** A sink is healthy only while another member's messages arrive.
- **Test:** `SinkHealthTest`.
- **Not chosen:** not counting those skips. The sources use the same signal to choose sinks, and an idle cluster has no skips.
