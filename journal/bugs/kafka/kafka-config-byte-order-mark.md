# A byte-order mark disabled the first setting of `--kafka-config`

**Found by** an independent model tester of the clients and connectors.

**How it showed.** A file saved as UTF-8 with a byte-order mark started with `security.protocol=SSL`. The import connected without TLS, and read a plaintext broker's records.
Without the mark, it refused that broker.

**Cause.** `Properties.load` keeps the mark as a part of the first key, and Kafka's clients ignore unknown keys.

**Fix.** `KafkaOptions` removes the mark. It adds no cost. It also refuses a file that is not UTF-8 by name: UTF-16 and Latin-1 had failed with "Input length = 1",
and every key of UTF-16 without a mark was ignored.

**Test.** `ImportOptionCases.readsTheFirstKafkaSettingAfterAByteOrderMark` and `KafkaOptionsTest`.
