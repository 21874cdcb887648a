# One record stopped an import that had a dead-letter topic

- **Found by:** an independent model tester (Kafka).
- **Symptom:** The token `-INF` ended the import with a `NumberFormatException` at every start.
- **Cause:** Jackson accepts that token as a number, but the number parser does not. An invalid record that exceeded the dead-letter topic's size limit stopped the import too.
- **Fix:** Such tokens are read as words, and refused as infinite values. An oversized record's letter has only the headers that locate it. 100,000 mutated records showed no other exception.
- **Test:** `MutatedRecordTest`, `ImportOptionCases.writesAReferenceToARecordThatExceedsTheLimitOfTheDeadLetterTopic`.
- **Cost:** The content of an oversized record is only in the input topic.
