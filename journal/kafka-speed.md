# Speed of the Kafka connector

## Problem

Release 0.2.0 imported about 130,000 events/s and exported 150,000; users need 1.5 million. The import's one
thread polled, waited for the decoding and for the topic id, and then validated and packed. The export's one
thread encoded, sent and committed. At 908 bytes per `freight` record, 1.5 million/s is 1.4 GB/s, twice what
one plain consumer fetches.

## Design of the import

| Option | Assessment |
| --- | --- |
| A producer id per partition or per process | Spans machines. But no transaction covers two producer ids, so splitting an existing cursor or changing the count needs a fencing protocol |
| Several consumers under one producer id and cursor (chosen) | Nothing stored depends on the thread count. One topic is limited to one machine's cores and one source |

Readers check gaps and queue requests, which any core decodes, validates and packs. The sending thread only
computes cursors. It requests the topic id once for everything that is queued, so that check stalls no fetch.

## Measurements

`experiments/kafka/measure.sh`: one broker, 8 partitions with Zipf keys, 20 processors, 2% labels, on an
otherwise idle 32-core AMD EPYC with ext4. The variants ran in turn, three times. Each figure is the best 2 s of a run,
in thousands per second; rates still rise after 6 s, as the JVM compiles.

| Import of 10 million, parallel collector unless stated | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Pipelined, one consumer | 758 | 806 | 866 |
| 8 consumers, huge pages | 1,683 | 1,702 | 1,486 |
| 8 consumers, 12 decoding threads instead of 31 | 1,624 | 1,606 | 1,517 |
| 8 consumers, G1 (chosen) | 1,764 | 1,734 | 1,654 |

| Export of 6 million, parallel collector unless stated | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Parallel encoding, one sending thread, transactions of 16 MiB | 1,116 | 1,217 | 1,167 |
| The same with 64 MiB | 1,272 | 1,271 | 1,496 |
| 4 sending threads, 16 MiB | 1,483 | 1,431 | 1,376 |
| The same with G1 | 1,482 | 1,323 | 1,391 |
| 4 sending threads, 64 MiB | 1,695 | 1,696 | 1,694 |

The guess that G1 suffers from fetch buffers of 8 MiB was wrong, so the JVM's defaults stay. Four sending
threads cost a quarter more CPU than one. A limit of 64 MiB would time out when a quota of 1 MB/s starts to
apply, so the export instead flushes after each 16 MiB and continues the transaction for up to a hundredth of
its timeout. Socket buffers are now sized by the kernel; that was not measured by itself.

Decoding and packing are two thirds of the import's profile, and Jackson's parsing of field names is the
largest part. The export's limit is `KafkaProducer.send`.

The chosen export, with flushes, has not been timed on an idle machine, and 0.2.0 was not run beside these
variants. With 100 records, at a load average of about 50, in seconds; each pair is 0.2.0 and then this design:

| Command | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Import | 3.1, 3.1 | 3.6, 2.8 | 3.0, 2.9 |
| Export | 3.3, 4.0 | 3.8, 3.9 | 3.7, 4.3 |

For comparison, on the machine and topics of the figures in docs/kafka.md and without the start of the JVM, one plain
consumer that decodes nothing read 750,000 records/s, and one plain producer without transactions wrote 1.96 million.
