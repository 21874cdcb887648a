# `produce` finds overlaps in a local index of keys

## Problem

`produce` recognized an overlap from 16 sampled events per input, and from fingerprints of its first two. An excerpt from the middle of a sent file was sent
again, so was a window whose sampled rows recurred, and a new file with idle last rows was refused. Each fix added a rule, and each rule a new case.

## Decision

A row's key is its stream, its id and whether it has a label. Every key goes into an index on the machine, 24 bytes each, before its row is sent.

| Option | Result |
| --- | --- |
| Keys in the cluster's metadata | It has 16 MiB, which is 700,000 keys. Not built |
| One file per input, scanned by each run | Each small file would read 2.4 GB at 100 million events. Not built |
| A mapped hash table | Each synced request of a pipe would write one page per key. Not built |
| SQLite or RocksDB | RocksDB admits one process. SQLite inserts hashed keys at random pages, and adds a native library to each start. Not measured |
| A log and sorted runs, merged by size | Chosen. Appends are sequential, and a lookup interpolates in each of about 8 runs |

**Which entries count.** Counting rows by the committed sequence alone is wrong: after a kill, the uncommitted rows can be edited and sent from another machine,
so the same sequence stands for other keys. Each run therefore has a random token in its cursors, and its reservation names the one before it. The cursor's token selects
the chain of reservations that holds exactly the committed rows. A restore returns an earlier token and needs no code. A token that the index lacks makes the
input's entries *unverified*: they refuse a row, but never skip one.

**A killed run is not finished.** Its last requests can still be committed. So before its uncommitted keys are given to another input, its producer id is fenced.

**Skipped rows** are covered by the cursor's hash and counted in it. Any machine resumes such an input without a list of them. Only committed rows are skipped; a key
that a running process has reserved is refused, since that process may never send it.

**A known file with inserted or removed rows** was skipped by count, which loses or repeats rows. The cursor now has a hash of the ids alone. If that differs,
`--skip-committed` starts a new producer id and skips by key.

**The lock** is held per batch of up to 524,288 rows, not per file, so parallel runs parse at the same time. A refused run releases its keys under the same lock, or two runs could refuse each other.

## Kept and dropped

- `EventChecksums` stays. It names a changed line on any machine and without ids, which the index cannot.
- The second event no longer identifies an input. With ids, the index covers a changed first row. Without, such a file at another path is another input.
- The marker for inputs of 0.2.0 and the sources' check of its suffixed ids are gone. The sources refuse that release's requests, which have no `owner_token`.
- A cursor of 0.2.0 or 0.3.0 hashes `007` as 7. A file with such ids needs `--skip-committed` once, which replaces the cursor. A file with `7` still matches one that had `007`: the cursor has no trace of the spelling.

## Limits that no rule removes

- **Two machines.** The cluster has no room for every key, so it stores each input's first and last one, and `produce` names the inputs that its index lacks.
- **A cut last value.** `71` cut from `715` has the bytes of a complete file. `LastColumnProfile` compared it with its column, refused complete files and still missed
  that case. The row is now sent unless the file is being written, and a later run names the line.

## Measurements

The 336,776 flights, with `produce` and a 2+1 cluster on the same 3 cores of a busy machine, alternately. The new build also has the new check for rows of totals.

| Version | Wall seconds | User CPU seconds |
| --- | --- | --- |
| 0.4.0, file | 5.9, 6.9, 6.2 | 8.9, 9.7, 9.3 |
| First version, which parsed the file twice | 8.5, 7.7, 10.8 | 12.8, 12.4, 13.8 |
| With one parse, and buffers instead of memory segments | 7.4, 6.5, 6.6 | 10.1, 10.1, 10.7 |
| With batches of 524,288 rows instead of 131,072 (no measurable gain) | 7.6, 7.6, 6.9 | 10.7, 10.5, 9.8 |
| 0.4.0, pipe | 5.1 | 7.2 |
| Pipe with the index | 7.9 | 10.4 |

So a file is still about a sixth slower, and a pipe by half. In a profile with two parses, the index had a fifth of the samples, mostly lookups in the runs.
A pipe also locks and syncs once per request of 500 events; checking all requests that have arrived together is untried.

With a heap of 256 MiB, the index alone took 6 inputs of 10 million keys, at 2.8, 4.2, 4.3, 4.2, 4.9, 4.7 CPU seconds per million. It held the lock for up to 7 s. 100 million keys are not measured.

`IndexHistoryTest` runs 40 seeded histories against a model of the cluster. One history on real processes had 7 overlapping inputs as files and pipes,
3 parallel runs, 11 kills and a restore: its 27,455 keys each had one result, and `replay --skip-committed` agreed.

## Checked on real processes

On a 2+1 cluster, the ids of the results were compared with those of the inputs. These gave each id once: grown, copied, compressed, shortened and overlapping files, pipes, three
parallel overlapping runs, a kill followed by a job update, a file that 0.4.0 had partly sent, and a missing home directory. A cut last value and a home directory that cannot be created were named. Three cases were wrong:

| Case | Result | Fix |
| --- | --- | --- |
| 0.4.0 sent the ids 1, 3, 4. The file then had 1 to 5, with `--skip-committed` | 2 was lost and 4 repeated, because that cursor has no hash of the ids and the rows were skipped by count | An indexed input is skipped by keys, and any other needs `--producer-id`. Accepting a single changed row would be wrong: an insertion before the last row looks like one |
| Restore an older backup, send other rows, restore a newer backup, send an excerpt | 3 rows were repeated, and no input was named | A settled reservation keeps its rows |
| Restore, delete the producer id, send an overlap with `--skip-committed` | 2 rows were lost, because every finished run of a deleted id counted as committed | The boundaries have the progress at which the last run ended. It is restored with the cluster, and stands for the deleted cursor |

That progress also says exactly whether the index lacks an input. Before, any reservation that was long enough counted, so an input whose run was killed here and continued
elsewhere was not named. One call to the cluster per input would do too, but each run would make thousands. The cost is one more write of a page per run.

A killed run still drops its uncommitted rows when it is settled; otherwise a crash loop would add a large file's keys at each start. A newer backup can have those rows, and the input is then named as absent.

In a profile of the flights through a pipe, the sync of each request had five times the samples of any other method. The requests that have already arrived, up to 32 more, now share one.
The runs alternated on 3 cores of a machine whose load average was 100 to 200, so only the figures of one round compare:

| Pipe | Wall seconds | User CPU seconds |
| --- | --- | --- |
| 0.4.0 | 17.1, 14.0, 6.9 | 9.8, 9.4, 8.1 |
| One sync per request | 21.5, 21.3, 11.8 | 13.7, 12.9, 12.4 |
| One sync for the arrived requests | 18.2, 19.3, 9.6 | 12.7, 12.6, 11.3 |

A file's profile has no such cause: sorting, hashing the keys and the check for totals each have about 5% of the samples.

64 variants of a sent file, as spreadsheets and other tools save it, went through `produce` and `replay`. 33 were recognized as that file, with nothing to send and agreeing bits.
Two had an empty or absent stream column and were sent as other events. The others sent nothing: they had no rows, or were refused with a line, for an invalid value or as an overlap with a changed stream or value.

## Labels that are filled into committed rows

A key includes whether the row has a label, but the cursor's hash of the ids did not. So `--skip-committed` took a filled label for a corrected value, skipped the row by count, and never sent the label.
An index that was rebuilt from that file then counted the labelled key as committed, so a later file with the label lost it too.

The cursor now has a 64-bit hash of which rows have a label. If that differs, no row is skipped by count: a file with ids is skipped by keys, and any other input is refused.

| Rejected | Why |
| --- | --- |
| Adding the labels to the hash of the ids | It covers neither files without ids nor `--producer-id`, which allows other ids |
| A count of labelled rows, so that removing a label could stay a correction | One removed and one filled label cancel, and the filled one is lost |

So a row whose label is removed is now sent again, as an unlabelled event. It always was when it came in another file.
