# A producer repeats requests if all sources become slow together (open)

- **Found by:** an independent model tester, who compared `test_slow_source.py` with that of 0.3.0. It required zero requests to the second source, which 24ee1cdc loosened.
- **Symptom:** With two equally slow sources, a producer sends up to 30,000 of its first 40,000 events twice, and none later. No event is committed twice.
- **Why zero is impossible:** Until its first request to the second source, the producer receives the same messages whether one link is slow or both are. With the test's workload, a request takes 210 ms on a slow link. If only that link is slow, P8's 200 ms therefore requires a request to the other source. 0.3.0 passed because its tests allowed 700 ms.
- **Not tried:** Making the repeats end sooner. They last until `HedgePolicy`'s baseline, with its time constant of 5 s, has reached the new latency.
- **Tests:** The three original cases are expected failures. `test_producer_without_a_backlog_meets_200_ms_if_only_its_own_link_is_slow` is the indistinguishable case. The two `test_producer_sends_nothing_to_another_source_*` tests have the original workloads and require zero requests, with the heartbeats by which a source reports throttling.
