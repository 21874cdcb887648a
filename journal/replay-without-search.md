# `replay` assigns results to rows by their order

## Problem

`replay` searched for the input whose row gave a result's prediction, and for the row at which a producer had restarted. It failed correct results when no
prediction changed for long. With `--model`, it let absent earlier results stand for rows, and so passed incomplete results. It also kept every overtaken
row on the heap, and a wrong result made it read all inputs into memory.

## Decision

The nth result with a stream, id and label belongs to the nth such row, in the listed order. A restart is stated, and `produce` prints the argument from its cursor.
Completeness needs the results from offset 0 and every input. No weaker rule is exact: without the earlier results, a row with no result cannot be told from one before the model.

The rule needs all keys of an earlier input before any row of a later one is assigned.

| Option | Result |
| --- | --- |
| Read on demand, as before | Two concurrent inputs put the whole first one on the heap |
| Read the inputs twice, first for their keys | Pipes cannot be read twice, and rows before a model would still be retained |
| Pack the events into a temporary file, with a mapped table of keys | Chosen. One parse, any input, and only partly read blocks on the heap |

On the 336,776 flights, on 3 shared cores, it took 3.4 s and 7.9 CPU seconds where the search took 2.6 and 6.5 (one run each, other changes to the parser included).
The first version used one block per request, and a job with 2 events per micro-batch filled 48 MiB with block descriptors; blocks now have at least 500 rows.

## Cost

Files without ids that were sent at the same time have equal keys in no listed order. The search replayed them; now the mismatch names the ambiguity.

## Out of memory

A handler that only printed a line failed with a second `OutOfMemoryError`, because its first execution loads classes. It now runs once at the start, and releases a reserve.
`System.exit` then printed a line of its own, so standard error is closed first.

## Checked on real processes

A 2+1 cluster took 37,056 events from 11 inputs: overlapping files and a pipe, three parallel runs, a file that 0.4.0 had partly sent, and a run that was killed and
resumed after a job update. `replay` agreed with the printed `--skip-committed` and `--input-epoch`. It exited 1 for a missing first, middle or last result, a repeated one, no results,
an altered probability, id, label, stream or model version, and a result inside `--skipped-offsets`. With `--partial` it accepted only the missing last result.
It also found the row that `produce` [repeated under a cursor of 0.4.0](produce-key-index.md#checked-on-real-processes). No defect of `replay` was found; `--model` was not part of this run.
