# The waits between Kafka and Kafka

## Problem

On separate machines with four brokers, the median was 151 ms at 2,000 events/s and 390 ms at 1.5 million. One local broker had 35 ms at 2,000.
About 80 ms of the first figure and 200 of the second were unattributed (journal/kafka-cpu.md).

`experiments/kafka/measure.sh` now times five points of each event's path, and the connectors report their stages as metrics. It replaces
`measure-path.sh` and `measure-hosts.sh`, and `TransactionSpeed` replaces `CommitDelay`.

## Roofline

A result must wait for these sequential steps, whatever the rate is.

| Step | Least time |
| --- | --- |
| The user's producer | Half of `linger.ms` (5 ms), and one append |
| Fetch | One round trip |
| Check of the job | A round trip to a source, which reads the current state from the controllers |
| The cluster | 12 to 16 ms on one machine |
| Export | Half of the running transaction, and its own: one registration, one append, the commit's append and the markers' |

That is about 35 ms on one machine, which one broker reached. With a fixed cost F per transaction and a utilization u of the export, a transaction takes F / (1 - u).
So every fixed wait is multiplied near the export's highest rate.

## Brokers collide when they register partitions

Under Kafka's transaction protocol 2, each broker adds its own partitions to a transaction at their first write. The coordinator answers `CONCURRENT_TRANSACTIONS` while it
stores another broker's addition, and the refused broker retries after 20 ms. The earlier guess, that only the previous commit's markers cause that error, explains why a delay of 5 ms helped with one broker alone.

`TransactionSpeed` wrote 64 records to 32 partitions on four brokers of one machine, with alternating variants, at a load average of 50 to 65 on 32 cores. To count the retries in that noise, the second row raises the brokers' backoff.

| Brokers | First writes at once, median | One broker at a time |
| --- | --- | --- |
| Backoff of 20 ms, transaction log without replicas, delay of 5 ms | 41 ms | 45 ms |
| Backoff of 300 ms, transaction log with 3 replicas, delay of 80 ms | 1,030 ms, or 3 retries | 482 ms, or 1 retry |

So the rounds remove two of three retries, but on an overloaded machine without replicas their own time cancels the gain. The remaining retry also occurred with all partitions on one broker. Its cause was not found.

| Option | Assessment |
| --- | --- |
| A shorter `add.partitions.to.txn.retry.backoff.ms` | Gave 125 instead of 172 ms earlier. Users of hosted brokers cannot set it |
| One `AddPartitionsToTxn` request of the export for all partitions | One round trip, and its retries would replace the delay of 5 ms. But it needs the producer's private id and epoch, and mixes the two protocols. Not built |
| Two transactional ids in turn | Hides the commit, but needs new ACLs, and the fencing and marker repair of both. Not built |
| **The first record of each partition, one broker at a time** (`PartitionRegistration`) | Public API only, and no change with one broker. Each round also waits for the replication of its records |

The export also sent a full batch at once after a commit, so its delay of 5 ms only worked at low rates. It now sends nothing before that time.

## The export's buffer

Every batch occupies `batch.size` bytes, so 32 MiB held 128 batches. Five requests in flight to 32 partitions need 160, and a topic with more than 128 partitions exhausts the buffer in every transaction.
The buffer is now up to 128 MiB, and the batches shrink with the partition count.

| Medians, at a load average of 55 to 65 | 32 MiB | 128 MiB | Also |
| --- | --- | --- | --- |
| 60,000 records to 32 partitions | 105 ms | 101 ms | With `linger.ms=50`, 123 ms (rejected). With that and 1 or 2 sending threads instead of 4, 120 and 116 |
| 30,000 records to 256 partitions, with the backoff of 300 ms | 854 ms | 525 ms | With batches of 64 KiB, 550 ms |

The difference in the second row is about one backoff, so it may overstate the gain under default settings. Each `send` takes the transaction manager's lock and updates one map entry of the metadata, which limits one export however many threads it has.

A shard's results arrive as batches of one or two rows, and each batch was a task of its own. A task now has 512 rows, and the calling thread encodes the first. That was found by reading, and not timed.

## The import's checks

After a fetch, a shard verified the job and the topic id with calls that started after it had asked. So a record waited for its shard's running check, often for another shard's call, and then for its own: up to three calls.
A check now counts if it started after the fetch, which is all that the guarantee needs: at most two calls. That change was not timed alone.

The topic's check took three sequential round trips. A description by id, concurrent with the request to the last leaders, takes one: 0.71 instead of 1.42 ms, as medians of 400 alternating calls after 1,200 others.
Checking only after the consumer's metadata has changed would remove it, but is safe only with brokers that fetch by topic id, and the check of the job takes as long.

## The whole path

One machine with 32 AMD EPYC cores and ext4, 10 processors, `freight` events with Zipf keys, LZ4 and 2% labels, 32 partitions on four brokers with 3 replicas. Each step lasted 5 or 6 s, and every result was right.
"After" has the rounds and the shared checks, but not the buffer, the tasks or the description by id. These are single runs, and **the first lost 6 to 9 cores to steal, the second under 1**, so they do not isolate the changes.

| ms from the scheduled send, median and p99.9 | Before, 2,000/s | After | Before, 200,000/s | After |
| --- | --- | --- | --- | --- |
| The broker has acknowledged the event | 13, 60 | 8, 19 | 75, 510 | 7, 228 |
| A subscriber of the cluster has the result | 77, 164 | 28, 48 | 174, 627 | 35, 350 |
| The export has sent it | 131, 410 | 76, 143 | 872, 1,516 | 90, 496 |
| `read_uncommitted` | 194, 545 | 84, 157 | 1,004, 1,704 | 104, 516 |
| `read_committed` | 240, 598 | 98, 178 | 1,581, 2,474 | 132, 573 |

| Mean of the stage, ms | Before, 2,000/s | After | Before, 200,000/s | After |
| --- | --- | --- | --- | --- |
| Import: `fetch` | 13.2 | 8.0 | 83.8 | 11.5 |
| `decode` | 0.4 | 0.1 | 1.0 | 0.3 |
| `check` | 33.0 | 7.4 | 48.8 | 17.1 |
| `commit` | 22.5 | 10.0 | 29.5 | 16.0 |
| Export: `write` | 6.3 | 41.0 | 728.9 | 63.7 |
| `commit` | 94.7 | 12.5 | 283.7 | 29.3 |

The transaction is still the longest wait: three rounds of about 12 ms with replicas. The brokers used 6 to 11 cores, and were probably still compiling.
Three runs with one broker at 500,000 to 2 million events/s reached their time limit before they printed any figure.
With all changes, 500,000 events/s overloaded the 7 cores that a busy machine left: the events took 8.5 s to reach the broker, and the export had written 5.2 of 11.25 million results, none wrong, when the run ended.

The script's mode for separate hosts ran on three loopback addresses of an overloaded machine, with two brokers, imports, exports and load generators. After the kill of an export and an import,
the `read_committed` consumers had all 325,000 results once, and the `read_uncommitted` ones 3,992 repeats.

## The join

One process with 8 threads on the same machine, undisturbed, with `--share 0.02` and a label for every event. The first round is the warm-up. Every labelled event was right.

| Round | Events and results | Labels | Labelled events |
| --- | --- | --- | --- |
| 2 million | 18.8 s, 63.8 CPU seconds | 5.8 s, 18.2 | 40,149 |
| 5 million | 25.2 s, 66.2 CPU seconds | 10.4 s, 29.1 | 99,919 |

It used 2.6 of its 8 threads' cores. From the code, each poll of 1,000 records is followed by two sequential remote checks, and the Zipf keys load the threads unevenly.
A comparison with `max.poll.records=10000` ran out of memory on a shared machine, so the default is unchanged. `--share 1` was not timed warm.

## 500,000 events/s

Commit 5c66b0a3 on an otherwise idle 32-core machine, with the script's defaults, and thus one broker. One run of 20 s each, as p50 / p99.9 in ms. Each of the 15,250,000 results arrived once, and was right.

| Exports | Steal, cores | Scored | `read_uncommitted` | `read_committed` | An export's transactions |
| --- | --- | --- | --- | --- | --- |
| 1 | 2.6 to 6.3 | 58 / 176 | 9,830 / 10,420 | **10,289 / 11,272** | 820 of writing and 158 of committing |
| 3 | 0.3 to 2.9 | 37 / 161 | 62 / 190 | 67 / **212** | 8 and 9 |

One export fell behind in the warm-up and did not catch up. The runs differ in steal too, so that does not isolate the number of exports. Neither run was profiled, and no higher rate was run.

## The export collected its backlog before it wrote

`measure.sh --profile-after` now runs async-profiler on each part. One import and one export at 500,000 events/s used these cores, with 3 to 4 cores of steal:

| Part | Cores | Busiest threads |
| --- | --- | --- |
| Load generator and checks | 4.5 | 2.7 encode, compress and check; LZ4 alone takes 0.7 |
| Broker | 2.9 | 1.3 handle requests, and its 3 network threads take 1.1 |
| Import | 4.2 | 1.6 decode and 1.2 fetch, in 4,300 requests/s |
| Export | 2.4 | 1.1 in `send`, or 2.2 µs per record, and 0.4 encode |

No thread pool was saturated, and no GC pause exceeded 27 ms, yet the export fell behind at 750,000/s. The guess that it lacked CPU time was wrong. A segment's first phase collected records
until the subscriber had none, and sent nothing meanwhile. A micro-batch arrives every millisecond or faster, so that phase often ran on, up to its limit of 16 MiB. Collecting, sending and flushing were therefore sequential, and the tail was geometric.
The phase now ends at the earliest time for a write, and a segment polls only once more.

`TransactionSpeed` then compared the producer's options, with 30,000 records of 200 zero bytes, which favours compression. These are medians of 30 alternating transactions in ms, with the delay of 5 ms:

| Sending threads | Uncompressed | LZ4 | Uncompressed, `max.request.size` of 8 MB |
| --- | --- | --- | --- |
| 1 | 33.2 | 22.2 | 28.7 |
| 2 | 33.5 | 23.7 | 28.9; with `linger.ms` of 1 or 20, 30.2 and 31.1 |
| 4 | 34.5 | 21.4 | 27.0 |

So the bytes are the first limit: a broker handles one request of a connection at a time. A broker's `socket.receive.buffer.bytes=-1` changed nothing, on a busy machine. More threads gain nothing here, since each `send` takes two locks of the whole producer.

| At 500,000/s, as p50 / p99.9 in ms | Scored | `read_committed` | A transaction's writing and committing | At 750,000/s |
| --- | --- | --- | --- | --- |
| Before, with the profiler and the steal, 20 s | 47 / 105 | 177 / 1,016 | 59 and 29 | |
| Before, 6 s | 38 / 74 | 113 / 222 | 34 and 16 | 1,499 / 2,146 |
| Bounded phases, 10 s | 31 / 57 | 75 / 126 | 18 and 12 | Not run |
| Also LZ4, the first of the final runs | 34 / 62 | 68 / 115 | 14 and 9 | 90 / 721 |

Each row is one run, and the last two had another machine of the same kind. LZ4 is now the default, as in the join, although a consumer needs its codec. Each open batch has about 128 KiB of LZ4 buffers beside `buffer.memory`.
The batches shrank from 256 to 128 KiB, so that they still fit a topic that stores them uncompressed; that was not timed alone.

| Option | Assessment |
| --- | --- |
| One sending thread | Probably saves a core at the same rate, but was 20% slower on a backlog (journal/kafka-speed.md), and would compress alone. Not timed on the whole path |
| Larger requests | Gain 15% without compression. With it, a transaction is about one request |
| Several transactional ids in one process | Divides every user's subscription, and needs new ACLs. A second process does the same on request |
| Record batches built in parallel, without `KafkaProducer` | The only way past `send`, but replaces Kafka's retries and sequence numbers. Not built |
| Sending during the delay of 5 ms | Helps only with one broker, since the rounds of several must precede the other records |
| Fewer fetches of the import | About 2.7 of its cores do not depend on the rate. A consumer prefetches, so a pause between polls adds twice its length, and `fetch.min.bytes` with a short wait polls an idle broker. Not built |

## The final runs

docs/reference/kafka.md has the three runs of commit 142a8f10. Steal was at most 0.4 cores, but 1.3 in the first run's last step. 80 GB of memory were written once beforehand, since a virtual machine's first use of a page is slow.
**The p99.9 of 200 ms at 500,000/s held in one of three runs. The highest rate with a median of 100 ms was 750,000/s.**

| Run | Scored at 500,000/s | Longest `read_committed` latency | In the other seconds | Scored at 750,000/s | Longest |
| --- | --- | --- | --- | --- | --- |
| 1 | 34 / 62 | 143 | 95 to 122 | 41 / 224 | 807 |
| 2 | 30 / 157 | 261 | 93 to 135 | 35 / 139 | 285 |
| 3 | 36 / 183 | 315, after 173 | 96 to 132 | 37 / 139 | 254 |

Every miss includes one stall. It was absent at the broker's acknowledgement (p99.9 of 17 to 24 ms) and present at the cluster's subscriber, and no GC pause of the import exceeded 26 ms. That leaves the import's checks and the cluster, which both wait for syncs.

The stall at 750,000/s came after 21 to 23 million events, when by calculation the busiest partition fills its first segment of 1 GiB, which the broker then syncs.
On the same kind of disk, a probe wrote and synced 64 KiB every 5 ms, twice for each row:

| Beside the probe | Its median, ms | Its longest sync, ms |
| --- | --- | --- |
| Nothing | 0.9, 0.7 | 4, 2 |
| The writeback of 2.6 GB at once | 116, 110 | 281, 221 |
| 190 MB/s to 32 files, each synced every 250 ms | 0.9, 0.7 | 5, 6 |

So a shared disk can explain stalls of this length. The one at 500,000/s came after about 7 million events, before any roll, and **its trigger was not found**.
`--broker-settings` with `log.flush.interval.ms=250` and `log.flush.scheduler.interval.ms=250` should behave like the last row, and `--broker-directory` on tmpfs would exclude the broker's writes. Only [the former](#a-broker-that-syncs-often) was timed.

A stall costs a `read_committed` consumer more than its own length, because the backlog leaves in one long transaction: 224 ms became 721.

| One run each | 1 million/s | 1.25 million/s | 1.5 million/s | Busy cores |
| --- | --- | --- | --- | --- |
| Before: 3 exports of 2 threads, requests of 8 MB | 332 / 1,442 | | 16,122 / 27,918 | 26 |
| After: 2 exports, 8 readers in the import | 158 / 553 | 766 / 1,729 | 3,326 / 5,374 | 25 to 27 |

Both had a broker with 6 or 8 network threads and automatic socket buffers. In the first, the cluster stalled for seconds, and a million results were outstanding at the deadline; none was wrong.
At 1.5 million/s the load generator takes 8 cores, and the events need 200 ms to reach the broker, so that rate needs separate machines.

## A broker that syncs often

Three runs of `latency 500000:20` at 96630349, with `log.flush.interval.ms=250` and `log.flush.scheduler.interval.ms=250`, as p50 / p99.9 in ms. Each of a run's 15,250,000 results arrived once, and was right.

| Steal, cores | Scored | `read_uncommitted` | `read_committed` | Longest latency of each second |
| --- | --- | --- | --- | --- |
| 0.0 | 29 / 152 | 56 / 182 | 62 / **210** | 272 in the second one, then 142, and otherwise 87 to 112 |
| 4.1 in the last 10 s | 48 / 123 | 85 / **213** | 97 / **274** | 215 in the second one, then 159, and otherwise 91 to 112 until the steal |
| 3.7 to 6.7 | 63 / 226 | 126 / **352** | 154 / **453** | 169 to 492 |

**The stall remains, so the broker's writeback was probably a wrong guess.** In both runs that began without steal, it came in the step's second second, which suggests a trigger that depends on the time or the event count.
