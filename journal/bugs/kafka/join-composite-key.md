# The join took a composite stream key for a binary one

> Superseded by [The join requires unique ids](../../kafka-join-unique-ids.md).

- **Found by:** an independent model tester (review of the Kafka fixes).
- **Symptom:** Two streams had keys with the separator U+001F, and the same ids. The join dropped 20 of 20 events as ambiguous.
- **Cause:** Since [bug-join-binary-label-key.md](join-binary-label-key.md), any control character made a label's key binary. The import accepts such a key as a stream.
- **Fix:** Other than NUL, a control character counts only at an end of the key, where a serializer puts a tag, a length or an integer's high byte.
- **Test:** `JoinFormatTest.takesAKeyWithAControlCharacterAsSeparatorForAStream`.
- **Cost:** A label of a stream whose name starts or ends with a control character needs a `stream` field.
