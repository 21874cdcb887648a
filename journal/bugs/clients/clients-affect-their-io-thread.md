# Closed subscribers, callbacks and exceptions on a shared I/O thread

Found by independent model testers; the last one by reading.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| Each closed subscriber retained up to 17 MiB for 30 s, until the heap was full | Nothing cancelled the timeout of its opening | The opening cancels it, and `close` empties the queue | `SubscriberTest.aSharedIoThreadKeepsNoClosedSubscriber` |
| `trySend` was refused in the last future's callback, so sending stopped | The futures completed before their bytes were freed | The bytes are freed first; `flush` still returns after the futures | `ProducerTest.theCallbackOfTheLastFutureFindsTheWindowEmpty` |
| An exception in one producer's tick would skip the ticks of those after it | One loop served them all | It stops only that producer, with an unknown outcome | `SharedConnectionsTest.anExceptionInAProducersTickStopsOnlyThatProducer` |
