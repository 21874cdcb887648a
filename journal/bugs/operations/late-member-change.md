# A refused member change applied later

- **Found by:** an independent model tester of the core.
- **Symptom:** A removal of a source timed out on a paused sink, and the other sink refused it, since one source would remain. After a third was added, the paused sink resumed and removed the source for good. It also applied a cancelled `DeleteProducer`.
- **Cause:** Neither call passed `CallGate`, and a member change had no precondition.
- **Fix:** Both pass the gate. A change has an `expected_epoch`, from the Java client or else from the sink.
- **Limit:** An uncancelled gRPC attempt without `expected_epoch` cannot be told from a new call.
- **Test:** `LateAdminCallTest`.
- **Cost:** One more commit per deleted producer id, and two per member change. Stored proposals have no `expected_epoch` and keep their effect.
