# A produce request needs its owner token

**Problem.** A restore reuses producer epochs. A request without `owner_token` from a producer that ran through a restore equals a request of the instance that has opened the same epoch since,
so its unsaved events [were acknowledged](bugs/storage-and-consensus/restore-reuses-producer-epoch.md). Only clients before 0.4.0 and gRPC programs send no token. Those clients have two more faults that the cluster cannot see in a request:
`kafka import --allow-absent-features` of 0.3.0 sends every category as missing, and `produce` of 0.2.0 can repeat a file that a later release has sent.

| Option | Outcome |
| --- | --- |
| Derive the upper bits of each epoch from the owner token | Keeps earlier producers running, and with them the other two faults. Every comparison of epochs, and the stored log, would have to mask those bits |
| Take the token from the connection's `OpenProducer` call | A producer opens at one source and sends to any, and a reconnection has no opening |
| Refuse only after a restore | The cluster [cannot tell a restore from a restart](offsets-without-a-history-token.md) |
| **Refuse every request with `owner_token` 0** | Ends all three. Chosen |

The source refuses before it stores anything, with `STATUS_INVALID`, at which the earlier clients stop and print the message. The rule of the log is unchanged, so stored ranges without a token replay as before.

**Cost.** Producers of 0.2.0 and 0.3.0 must be upgraded, as must those built from 0.4.0's sources before `ProduceRequest` had the field. A gRPC program copies one field from its `OpenProducerRequest`.

**Tests.** `PackedRequestTest`, `test_restore.py` and `test_categories.py`.
