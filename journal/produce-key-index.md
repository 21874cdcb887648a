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
