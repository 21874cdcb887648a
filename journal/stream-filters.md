# Stream filters and lag limits

**Problem.** 200 depots each need only their own results. Unfiltered, a sink would send every result
200 times, and one absent depot would stop the input of all.

## Decisions

The alternatives were estimated, not built.

| Question | Choice | Rejected |
| --- | --- | --- |
| Message | One set of columns per subscriber and 20 ms, with packed offsets: 10,000 messages/s | A `ResultBatch` per micro-batch and subscriber: at 3,000 micro-batches/s, up to 600,000 a second with 2.5 rows each, serialized on the role thread |
| Filtering | A worker scans each micro-batch once for all subscribers at that offset, with hash lookups per dictionary entry | A scan per subscriber: 200 times the work |
| Streams without events | Sinks commit `SkipResults`, and the metadata keeps the last committed offset, so a client can reopen there | Commits by the client library: they need a connected client, and would release the offset that an application has stored |
| Java API | Runs of consecutive offsets, so `getFirstOffset() + row` stays right | An offset column, which existing programs would ignore. It would cost the client less CPU |
| Lag | Up to the checkpoint | Up to the last committed event: an outage of the processors would expire every subscription |

## What failed

- Advancing positions only every 200 ms failed 3 of 30 simulation seeds, all with a backlog of 16 KiB:
  input did not drain in time. Above an eighth of the backlog bound, the lowest positions now advance
  every 20 ms, and 120 seeds pass.
- The sink reserved 4 MiB per call, which admits 192 subscribers with the largest default heap. A
  filtered call now has a smaller buffer and reserves 1 MiB.
- On 32 cores with a load average of 280 from other work, 200 subscribers switched sinks 10,381 times
  in 55 s. A filtered Java subscriber now waits 140 ms of silence instead of 70; the effect of that
  change alone is not measured.

## Figures

`experiments/subscriptions/measure` with 1.5 million labelled `freight` events/s offered to 10 processors,
on 32 cores with a load average of 63 to 70, mostly from other work. **No run sustained that rate, even
without filters,** so events queued for 10 to 24 s before they were scored. The delay is the time by which a
filtered Java subscriber gets a result after the first subscriber of its micro-batch, in the last three 5 s intervals.

| Filtered subscribers | Events/s | CPU of both sinks | Delay p50 | Delay p99.9 |
| --- | --- | --- | --- | --- |
| 200 | 695,000 | 2.5 cores | 22 to 26 ms | 118 to 216 ms |
| 0 | 950,000 | 1.9 cores | | |
| 200 | 1,013,000 | 3.3 cores | 22 to 24 ms | 69 to 81 ms |

The CPU sample covers about the first 10 s of the measured period. In its last interval, the third run delivered
1.67 million filtered results/s. The first run ended with 13,958,431 results and the same checksum on the filtered and
the unfiltered side; the third ended with results in flight. Every subscriber, filtered or not, switched sinks about
every 3 s, probably because results lagged behind the commits.
