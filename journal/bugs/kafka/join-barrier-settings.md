# The join wrote its barriers with the user's producer settings

- **Found by:** an independent model tester (review of the Kafka fixes), by reading.
- **Symptom:** With `transactional.id` in `--kafka-config`, the join exited. With `acks=0` or `acks=1`, a broker's failure could lose a barrier, and its partition would wait until a restart; that case was not run.
- **Cause:** `BarrierSender` and `GroupInputsTopic` created their producers from the unchanged settings.
- **Fix:** They use the producer of `KafkaClients`, which overrides them.
- **Test:** `JoinInputCases.writesItsBarriersWithoutTheProducerSettingsOfTheUser`.
- **Cost:** None.
