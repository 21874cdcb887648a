# The record log

## Problem

At 3 million events/s each of two sources syncs 6,000 records of 172 KB a second (its own and the
other's copies), 1 GB/s, and on the test machine both share one disk. Records are released about
half a second later, in no fixed order. The same log must answer quickly at 10 events/s, occupy
little space when idle, and survive power loss, flipped bits, failed syncs and a full disk.

## Measurements

`experiments/record-log/RecordLogLoad.java`, two processes at once, each from a cold JVM (ZGC) and
an empty directory. Load is open-loop and latency counts from the scheduled time. 32 cores, ext4 with
`discard` on a virtual disk, a shared but nearly idle machine; one run of 3 to 5 s per row, and the
worse process is shown. The rows predate the rule that a further concurrent write needs 1 MiB queued.
In the first second every segment but two is a new file; later ones recycle.

| Load per process | Variant | First second, p50 / max | Later, p50 / p99 / max |
| --- | --- | --- | --- |
| 1,032 MB/s | O_DIRECT, 1 write at a time | 297 / 385 ms | 412 / 505 / 508 ms |
| 1,032 MB/s | page cache, 4 writes | 337 / 454 ms | 0.9 / 273 / 289 ms |
| 1,032 MB/s | O_DIRECT, 4 writes | 3.4 / 46 ms | 1.8 / 5.5 / 7.9 ms |
| 1,032 MB/s | **O_DIRECT, 8 writes (chosen)** | 1.6 / 39 ms | 0.9 / 2.7 / 6.5 ms |
| 516 MB/s | O_DIRECT, 4 writes | 0.9 / 32 ms | 0.5 / 1.1 / 2.6 ms |
| 1,032 MB/s | tmpfs (not durable), 4 writes | 39 / 88 ms | 0.2 / 0.3 / 1.3 ms |
| 10 records/s of 400 bytes | O_DIRECT, 4 writes | 2.2 / 24 ms | 1.9 / 2.4 / 2.4 ms |

Offered 2,064 MB/s each, the two logs wrote 3,295 MB/s together (4 writes each). fio, with 8 jobs
overwriting 512 KiB blocks with O_DIRECT and an fdatasync after each, wrote 2,813 MB/s. That looked
like the disk's limit; see the next section.

Two misses:

- At 10 records/s an append takes 1.9 ms, where the aim was 1 ms and fio needs 0.6 ms for a 4 KiB
  synced overwrite at that rate. The rest was not profiled; the code is still interpreted at that
  rate, and two sleeping threads must wake.
- The first second has a maximum of 24 to 46 ms. It is 24 ms even for one small record into a
  prepared segment, so at least that much is the cold JVM and not file creation.

## Huge pages under direct I/O

The cluster stopped at 2.0 to 2.3 million events/s, and fio agreed that the disk took only 1.6 GB/s
then. That was accepted as the disk's limit, which was wrong: the benchmark's own roofline, which
writes through the page cache, measured 4.5 GB/s on the same disk. The page cache has large folios.
A direct buffer of 4 KiB pages reaches the device as up to 512 separate ranges per write, and the
virtual disk pays per range. fio's buffers had the same flaw, so it confirmed the error.

A small C program, 8 threads overwriting with O_DIRECT and an `fdatasync` after each write, 3 s each:

| Write size | 4 KiB pages, MB/s | One huge page, MB/s |
| --- | --- | --- |
| 2 MiB | 1,658, 1,794, 1,471 | 4,691, 3,778, 3,401 |
| 2 MiB, no sync | 1,753 | 4,625 |
| 512 KiB | 2,018 | 2,922, 3,626 |
| 256 KiB | | 2,306 |
| 512 and 256 KiB, O_DSYNC instead of the sync | | 3,204 and 2,464: no gain |

So `TransferBuffers` asks for huge pages with `madvise`. With that change alone, 400 processors held
3 million events/s on the disk. The page cache was not chosen instead, because of its tail above.

The buffers are touched at start. One allocation under load coincided with an output gap of 37 ms,
and this machine maps new memory at only 250 MB/s. For that reason too, a read takes 256 KiB and not
a whole page: 64 concurrent reads had allocated 128 MB just when the node was overloaded.

## Decisions

**No zero-filling under load.** The obvious design fills every segment with zeros before its first
use. At the start that doubles the traffic, to 4 GB/s on a disk that takes 3, and filling the whole
working set in advance costs an idle node 600 MB. So only two spare segments are filled, while the log
is idle; a busy log without a free segment writes records straight into a new file. The first-second
median above shows that this costs about 1 ms. Filling under load was rejected on this arithmetic, not
built.

**Segments of 8 MiB, reused most recently freed first.** One pinned record holds only its own segment,
and the surplus collects at the other end of the list. It is deleted after 30 s, at most five files a
second, because with `discard` a deletion is disk work.

**A random generation, not a counter.** To lose only one record to a flipped length field, recovery
must search for the next record, and so it reads through values and the remains of earlier uses.
Clients control those bytes, and could predict a counter and compute a valid CRC. A random 64-bit
generation that never leaves the node closes that, also after a disk is restored from an old copy.
The checksum covers the position too, so even a copy of a real record inside a value fails.

**Whole blocks per write, and no append to a recovered segment.** Rewriting a partly filled block
could tear a synced record in it. The cost is up to 4 KiB per write: 1% on average for one 172 KB record.

**A failed write or sync retires the segment.** Linux may report a write-back error once and then
treat the pages as clean, so a repeated sync proves nothing. The earlier records stay readable, and
the file is deleted after their release.
