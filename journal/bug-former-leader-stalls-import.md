# A running import keeps reading from a former leader

- **Found by:** an independent model tester (Kafka import and export).
- **Symptom:** A leader lost its links to the other broker, and Kafka replaced it. The import sent no further event in 50 and 70 s, with `/health` at 200 and a lag of 0. Nothing was lost.
- **Cause:** The former leader answers without an error, so Kafka's clients keep it. They can also request their metadata from it.
- **Fix:** None, and none was tried, for lack of time. The connector would have to compare the leader epochs of all brokers, and replace its clients. From the code, `--until-end` can also end at that broker's end offset, and an export can take an open transaction in its log for a lost marker.
- **Test:** Expected failure: `FormerLeaderCases.importsTheRecordsOfTheNewLeader`.
- **Cost:** None.
