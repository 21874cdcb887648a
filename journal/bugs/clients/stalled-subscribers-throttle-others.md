# Filtered subscribers that stopped reading throttled the others

- **Found by:** an independent model tester.
- **Symptom:** Beside 120 of them, a shard reader got 29,000 to 54,000 results/s of a backlog, instead of 0.8 to 1.8 million.
- **Cause:** Each stalled call kept 1/16 of the free pool, so all responses shrank to 8 KiB. A call got one response per poll of the role, which is every 5 ms on an idle sink, and each cost a read of 2 MiB.
- **Fix:** A response may take a share of the pool that falls only with the number of calls that hold bytes. The next scan starts as soon as a full response is sent, and reads four times what the call last took.
- **Failed attempt:** The share alone gave 176,000 results/s. With the rest it is 763,000, and 1.9 million without the stalled calls, in one run on four busy cores.
- **Rejected:** Resetting a stalled call. A gRPC server's `close` queues behind the unsent data, so it frees nothing.
- **Tests:** `SubscriberLimiterTest.stalledFilteredSubscribersLeaveAShareForAnother` and `aFilteredCallReportsWhenALargeResponseIsSent`, and `ResponseGrowthTest.smallResponsesOfAFilteredBacklogFollowEachOtherWithoutAPollInterval`.
- **Cost:** Stalled calls can hold up to 2.4 times the pool, which is a sixteenth of the heap, in direct memory. Each response of 8 KiB or more wakes the role once.
- **Not fixed:** The rate stays at 40%, since the responses still shrink. A full response for every call would let stalled ones hold 1 MiB each. `stalledFilteredSubscribersLeaveFullResponsesForAnother` shows it as an expected failure.
