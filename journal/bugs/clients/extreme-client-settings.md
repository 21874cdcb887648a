# Extreme settings hung a client, or failed without their name

- **Found by:** a model developer, by reading the Java client, and by running the Python client with both ends of each argument.
- **Symptom:** In Java, `poll` and `flush` waited without limit for a timeout below -292 years, and `Subscriber.open` threw "long overflow" under `ChronoUnit.FOREVER`. The largest `preferredSourceIndex` was refused,
  and `openShard` fenced the reader before it refused a negative offset. In Python, a configured timeout of 0 or NaN reported an unknown outcome of a call that was never sent, and a negative integer gave only "Value out of range".
- **Cause:** The values reached clock arithmetic and protobuf unchecked.
- **Fix:** `ClientConfig` limits its timeout to 100 years, and the two waits treat a negative one as 0. `ProducerOptions` checks the index, and `openShard` builds its request first. Python's checks are in `_arguments.py`.
- **Test:** `SettingRangesTest` and `test_argument_ranges.py`.
- **Failed attempts:** None.
- **Cost:** Python's `poll` and `send` refuse a timeout of NaN, which was 0 for one and infinite for the other.
