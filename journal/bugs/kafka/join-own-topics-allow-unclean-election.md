# The join accepted unclean elections in its own topics

- **Found by:** an independent model tester.
- **Symptom:** With the brokers' default `true` and two broker faults, the join wrote 0 of 200 waiting events, and ran on.
- **Cause:** It checked only its inputs and its output. Its changelogs, repartition topic and inputs topic inherited the default. No command checked a dead-letter topic.
- **Fix:** The join creates its topics with the setting `false`, and `StartCheck` checks those that exist. Import and join check the dead-letter topic, and the export creates its position topic with `false` too.
- **Test:** `JoinInputTest.createsAndChecksItsOwnTopicsAgainstUncleanElections`, `JoinSettingsTest.createsTopicsThatKafkaDoesNotTruncate`.
- **Cost:** About 20 requests at a start. A join whose existing topics have `true` no longer starts until they are changed.
- **Not checked:** `__consumer_offsets`, which needs a further permission, and a default that only dedicated controllers have, for topics without an override.
