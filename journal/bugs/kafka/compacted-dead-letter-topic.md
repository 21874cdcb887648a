# Dead letters vanished from a compacted topic

- **Found by:** an independent model tester.
- **Symptom:** Of 50 dead letters with two keys, 2 remained.
- **Cause:** `DeadLetters` did not read the topic's `cleanup.policy`.
- **Fix:** Import and join refuse a compacted dead-letter topic at their start.
- **Test:** `ExportSafetyTest.refusesACompactedDeadLetterTopic`.
- **Cost:** One request at a start.
