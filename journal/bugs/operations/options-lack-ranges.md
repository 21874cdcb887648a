# Extreme options overflowed, or were allocated before they were refused

- **Found by:** a model developer, who ran the commands with both ends of their numeric options. The threads and partitions of the join, `--fault-period` and the duration of `chaos` were read.
- **Symptom:** `run --processors 2147483640` replaced the port claims of every local cluster, and then failed. `bench` ran out of memory for the largest `--producers`, `--sources` or `--features`,
  divided by zero for `--single-process --sources 0`, and created thousands of subscriptions for `--subscribers 5000`. `--duration Infinity` and `model export --at` with the year 999999999 threw "long overflow". `--warm-up NaN` counted as 0.
- **Cause:** The options had their type's range, and each command checked at most the lower end.
- **Fix:** `NumberConverters` refuses NaN for every option, and bounds the counts that size an allocation. `LoadOptions.toDuration` saturates at 1e9 s, and the join limits its threads. The errors of a load name its option.
- **Test:** `OptionRangesTest`, `LoadOptionsTest`, `ThreadOptionTest` and `SubscriberSpecTest`.
- **Failed attempts:** A range for `--threads`. The import works with any number, so it would have refused a working command.
- **Regression:** the converter refused a space after a list's comma. An independent model tester found that.
- **Cost:** `cluster init` generates at most 10,000 nodes of a role. A count of 0 exits with 2 instead of 1. A count within its range can still exceed a machine's memory or ports.
- **What held:** The numeric fields of the gRPC requests at 1 and around 2^31, 2^32, 2^63 and 2^64, one at a time, and a `max_lag` of 2^63 - 1. Some refusals print an unsigned value as negative.
