# Files that change under produce and consume

> Superseded, wholly or in part, by [consume-rotates-its-own-files.md](consume-rotates-its-own-files.md).

## Problem

In 0.2.0, `produce` took a file with a changed committed row for another file: 3,000 rows became 5,000
events, with exit code 0. It committed 715.5 as 7 from a partly written line. `consume` committed rows
into a truncated or unlinked file, and into a pipe that nobody read.

## Recognizing an input

| Identity | Assessment |
| --- | --- |
| Path or inode | Lost by a copy, compression or a pipe; reused by the next day's export |
| The first event (0.2.0) | A corrected first row gives a new id, and everything is sent again |
| Its stream and `event_id` | Files whose ids restart at 1 collide, and parallel runs fence each other |
| A hash of every committed row | Exact, but the metadata grows with the events |
| The first event without label and weight, and an alias for the second (chosen) | Costs a second producer id per input. Misses an input whose first two rows both differ beyond their labels, such as a sliding window |

Content cannot distinguish a changed file from another file with the same first row, so both fail, and
the user chooses. The comparison precedes opening the id, because opening fences. `OpenProducer` with an
unreachable `expected_epoch` already returns the state, so no call was added.

Two 8-byte sums in the cursor locate one changed event exactly. Prefix hashes at intervals would also
bound several changes, but only to a range, and would enlarge the cursor of every request.

## Recognizing an input after a job update

Deleting a removed feature's column changed the hash of the leading events, so every row was sent again.

| Option | Assessment |
| --- | --- |
| Require `--producer-id` for an input that lacks an earlier feature | No stored state, but it refuses every new file after a removal |
| One alias per feature | The producer ids per input grow with the features |
| Aliases keyed by stream and id, each with hashes of 16 feature values (chosen) | An input takes up to 870 bytes of metadata instead of 690. Inputs whose ids restart share a list, which costs one call per 22 inputs to read; concurrent writers retry when they are fenced |

The remaining columns cannot prove that the file is the same, so the user chooses here too. If every feature
was renamed, the values are compared without their names.

An input of 0.2.0 has no alias, and its id hashes every feature, so nothing can recognize it without one.

| Option | Assessment |
| --- | --- |
| Refuse every unknown input that lacks a first feature | Also affects clusters that 0.2.0 never ran |
| `produce` lists the ids, to find cursors of version 1 | Needs the `admin` certificate and a sink |
| `job update` lists them and sets a marker, which `produce` reads (chosen) | One producer id. A job update through the API bypasses it |

Features that a job update added have one digest each. A single digest of the sent features could not be
verified after the next update without reading the input twice, which a pipe does not allow. For the same
reason, the cursor has a hash of the column names: a pipe's first block is parsed under each earlier set of
names, and that hash selects one.

## A last line without a line break

RFC 4180 allows it, but its bytes equal those of a partly written line. Waiting for the file to grow
misses a slow writer and a copy. Withholding the line with exit code 0 silently drops the last event of
a complete file. The first version therefore always withheld it and exited 1, which refused files that
editors and spreadsheets save, and that 0.2.0 accepted.

Now the line is sent if a pipe has ended, or if the file has been unchanged for 2 s and /proc shows no
descriptor open for writing, which covers the slow writer. That still sent `7` for `715.5` after a cut copy or
a writer's crash. A cut before the last field changes the field count, so only the last value is in doubt, and its
column is the only evidence: the line is withheld if that value, or its fraction, is shorter than all others.

That finds every cut in a column with fixed decimals, and every cut that changes the integer part in a column
that always has a fraction, as pandas writes floats. If the rows are in random order, each of the two tests refuses a
complete file of n rows with a probability of at most 1/n; hence the minimum of 20 rows. It misses `71` for `715` among
integers of 1 to 3 digits, since a complete file can have the same bytes. The cursor's hash then makes the next run on
the complete file fail and name that event, so nothing is duplicated.

## Output

> Superseded by [consume rotates its own files](consume-rotates-its-own-files.md).

Each write of whole rows is preceded by a `stat` of the path, and followed by a read of the first byte,
which detects a truncation between the two.

Rows that arrived between another program's copy and its truncation were lost, with exit code 0.

| Option | Assessment |
| --- | --- |
| Pause while another process has the file open | `/proc` hides the descriptors of root's logrotate, and `cp` has exited before the truncation |
| Delay the commits | The interval includes the copy's sync, so no delay is always enough |
| Exit 1 at a truncation | Reports the loss, but does not prevent it |
| Keep the recent rows, and restore those beyond the copy's size (chosen) | 64 MiB of heap. The copy must be found, and the process must survive the rotation |

A copy must have the file's name as a prefix, because the output of another subscription has the same content.

For a pipe, `FIONREAD` gives the unread bytes. That alone is insufficient: `head` reads a block and
discards most of it. So a row counts only if the reader has the pipe open 100 ms after reading it.

## Recognizing a file by its path

The leading events missed every edit of both: a file that was rounded, trimmed, prepended to or reversed was sent again,
with exit code 0. The first table rejected the path as the only identity. As a second one it has no such gap, and
its cost is a refusal: an export that overwrites one path needs a `--producer-id` each time.

| Option | Assessment |
| --- | --- |
| The file's name without its directory | Refuses `DATE/events.csv` on the second day |
| The path as the producer id, and no aliases | The least code. But 0.3.0 looks only for the leading events, so it would send every such file again |
| A producer id that maps the real path to the input's id (chosen) | 334 more bytes of metadata per path. The id and the alias stay where 0.3.0 finds them |
| Also record the path under `--producer-id` | Programs that delete their own ids would fill the metadata with paths |

The hashes read `001` as 1, because 0.2.0 did, so a file with the ids 1 and 2 counted as sent. Derived ids keep that
hash, for 0.3.0 to find them. Cursor version 9 adds a hash of the exact text ids. Writing version 6 for files without such ids does
not work, since it could not be told from 0.3.0's cursor of a file with them. A cursor of 0.3.0 or 0.2.0 stays ambiguous until its next commit.

The check of a last line without a line break is unchanged. Its two errors exclude each other, because a cut file and a
complete one can have the same bytes, and each of the two simple rules has already failed, as described above.

## Rotation across a restart

> Superseded by [consume rotates its own files](consume-rotates-its-own-files.md).

The recent rows were in memory, so a restart between logrotate's copy and its truncation lost them, and nothing told
a new process which rows a renamed file had. A final commit that timed out also ended the process with such rows.

| Option | Assessment |
| --- | --- |
| Load the recent rows from the file at the start | Covers a restart, but not a truncation while no process runs |
| A hard link to the output, to find it after a rename | gzip skips a file that has a second link |
| A state file with offsets only | Detects the loss, but cannot repair it. The least code |
| A state file with the first rows, the offsets and a ring buffer of the last 64 MiB (chosen) | Each row is written twice, and the second write is not synced. One code path serves a running and a restarted process |

Skipping the rows of an archive is the dangerous step, since a new cluster that gets the same input has the same bytes. So
the state counts only for the same cluster id and creation token, and only while the position is not below its last commit, which
excludes a restored backup. The boot id tells a kill, after which the unsynced ring buffer is intact, from a power loss.

A first version took a zero byte in an archive for a hole, as after a power loss. Stream names can contain one, so it
repeated the rows from there on.

A script rotated the output 16 times at 8,000 results/s, in eight combinations of renaming, copying, truncating, deleting, gzip,
SIGTERM and SIGKILL. With 0.3.0, 193,720 rows were missing and 89,820 repeated. The new code repeated 9,760 rows in one of its
first two runs: it was killed after a restoration and before it cleared the state, and the restored file was then renamed. It now also
looks for an archive of the rows that it is about to restore.
After that, four runs of about 300,000 rows each had no missing or repeated row.

With both sinks paused for 75 s and the file renamed meanwhile, 0.3.0 exited and then repeated 240 rows; the new code continued at the next offset.

The second write costs time. 1,548,340 results took 2.0, 1.7 and 1.2 s, against 1.6, 1.6 and 0.9 s with 0.3.0 (alternating runs, ext4,
22 cores at a load average of 60 from other programs, so only indicative).
