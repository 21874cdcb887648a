# The join took a binary key for a stream

> Superseded by [The join requires unique ids](../../kafka-join-unique-ids.md).

- **Found by:** an independent model tester of the Kafka connectors.
- **Symptom:** 127 of 256 labels with `IntegerSerializer` keys from 20,000,000 matched no event.
- **Cause:** A key counted as binary only if it had a NUL byte or was not UTF-8.
- **Fix:** A key of 4 or 8 bytes is also compared with the id as a big-endian integer, and a control character other than a tab or a line break makes a key binary.
- **Test:** `JoinFormatTest.takesNoBinaryKeyForAStream`.
- **Cost:** None.
