# Read errors, corrupted copies and lost files

## Problem

An independent check of 0.2.0 found four storage faults, none of which the simulation injected: a
failed read released the record at once; no holder verified the source's checksum; a node whose data
directory was deleted kept confirming syncs; and one EIO at start-up kept a node down. The
simulation's `LogTracker` even permitted the release of a record whose read had failed.

With these faults added (`StorageFaults`), the old code failed 20 of 20 seeds, two of them with wrong
predictions. The new code passed seeds 0 to 19 and 200 to 1,499.

## Decisions

The rejected options were not built.

| Question | Chosen | Rejected |
| --- | --- | --- |
| A read fails | The record stops counting as a copy, but stays and is read again until its replacement is synced | Releasing on a checksum mismatch and retrying only on EIO: a bad transfer also gives a mismatch. A fixed retry count: an outage can outlast any count |
| A file is deleted or replaced | Compare device, inode and size after each sync, and for every file each 200 ms; exit on a difference | Repair in the running process: a start already withdraws the node's claims and refills it. Checking only at syncs: sealed segments are never synced again |
| A sector is unreadable at start-up | Read the file by blocks, and never reuse or delete it | Deleting it after its readable records are released: the log cannot know which records the sector holds. The cost is one segment per such file |
| The header block is unreadable | Take the generation from the first record | Treating the file as empty: both header copies share one 4 KiB block, the unit of a direct read |
| Every copy of a result is lost | `DATA_LOSS` after the other sink has reported the same gap for 5 s; withdrawn if a copy becomes readable | Failing at the first report, which can be a late message or a short outage |

## Cost

The CRC-32C of a 172 KB payload that is not in the CPU cache took 27 to 31 µs (three runs of 10,000,
on 32 cores with a load average of 40). A micro-batch now pays it twice more on a role thread: at the
second holder, and at the dispatch. At 3,000 micro-batches a second and two sources, that computes to
about 9% of each source's role thread. It was not measured end to end. If that
thread becomes the bottleneck, the check of a dispatch can move to the worker that encodes it.

## Not detected

A file that is overwritten in place keeps its inode and size, so that is found only at the next read
or start. Exiting on a changed modification time would turn a `touch` of every data directory into an
outage. A background scrub would cover it, and latent sector errors too.
