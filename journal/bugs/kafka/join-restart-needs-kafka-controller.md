# A join could not restart without Kafka's controller

- **Found by:** an independent model tester (Kafka connectors).
- **Symptom:** Kafka's controller was paused for 90 s while its broker kept serving. The restarted join exited with a timeout of `createTopics`, and did so again after the pause.
- **Cause:** Every start created the topic `APPLICATION_ID-inputs`, and only the controller answers that it exists.
- **Fix:** The join creates it only if no broker lists it, as the export does with its position topic.
- **Test:** `JoinStateCases.loadsItsStoredInputsWithoutCreatingATopic`.
- **Cost:** One metadata request per start.
