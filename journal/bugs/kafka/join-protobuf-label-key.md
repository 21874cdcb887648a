# The join took a Protobuf key for a stream

> Superseded by [The join requires unique ids](../../kafka-join-unique-ids.md).

- **Found by:** an independent model tester (check of the Kafka fixes).
- **Symptom:** 20 of 20 labels whose key was a Protobuf message with the text id matched no event.
- **Cause:** The tag of a text in field 1 is a line feed, which counted as text. Since [bug-join-composite-key.md](join-composite-key.md), the length byte after it did too.
- **Fix:** Any leading control character makes a key binary.
- **Test:** `JoinFormatTest.takesNoProtobufKeyForAStream`.
- **Cost:** A label of a stream whose name starts with a tab or a line break needs a `stream` field.
