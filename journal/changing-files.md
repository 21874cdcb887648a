# Files that change under produce and consume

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

The remaining columns cannot prove that the file is the same, so the user chooses here too.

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
descriptor open for writing, which covers the slow writer. What remains is a copy that was cut, or a
writer that died, within the last value. The cursor's hash then makes the next run on the complete file
fail and name that event, so nothing is duplicated. No rule can close this gap: a file cut from `715.5` to `7` has
the same bytes as a complete file that ends in `7`.

## Output

Each write of whole rows is preceded by a `stat` of the path, and followed by a read of the first byte,
which detects a truncation between the two. Rows that arrive between another program's copy and its
truncation cannot be saved; a rename has no such interval.

For a pipe, `FIONREAD` gives the unread bytes. That alone is insufficient: `head` reads a block and
discards most of it. So a row counts only if the reader has the pipe open 100 ms after reading it.
