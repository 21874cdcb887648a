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
