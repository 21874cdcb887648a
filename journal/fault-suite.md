# The benchmark's checker and the fault suite

Except in the last section, every figure is from one 32-core machine with ext4 that other work kept
at a load average of 45 to 190. The pauses are therefore upper bounds, not the product's figures.

## Checking every result without storing the input

Ten minutes at 3 million events/s are 576 GB of features, so the checker cannot keep what was sent,
and the load generator shares its cores with the cluster.

- A row is a function of the seed and the event id: `c * A[a..] + B[b..]` over two Gaussian tables,
  with a, b and c cut from a bijective hash of the id. Rows never repeat and have full mantissas, at
  one multiply-add per feature. Their columns are correlated across events, which no part of the
  system exploits.
- One thread timestamps results. A second checks the order and runs the update chain on the labelled
  rows. A pool regenerates all rows and compares predictions, streams and labels.
- `bench --single-process --rate 4000000 --label-share 1` kept up (6 s measured), at 0.90 CPU seconds
  per million events for generating, scoring and checking together. Against a cluster at 800,000
  events/s, the whole process, client library included, took 2.3 (plaintext, cluster behind) and
  2.8 (TLS) in the first 20 s of its life.
- The largest item in a profile was allocating each request's 160 KB, in a ZGC heap that kept growing.
  At 1 million events/s, one run each: default heap 0.99 CPU seconds per million events and 3.6 GB,
  soft limit of 2 GB 0.92 and 2.0 GB, of 1 GB 0.87 and 1.0 GB. `bin/ecstream` now starts with a fixed,
  pre-touched heap, which made a soft limit redundant.
- The client retries refusals by itself, so a refused event also gets a result. The benchmark counts
  a request as refused if its producer saw any refusal while it was uncommitted, and records an
  infinite latency for its events.

The demo on 2 (shared) cores first fell 35 s behind at 2,000 events/s: a request every millisecond
costs a record, a commit and ten pieces however small it is. With a request every 32 ms it kept up,
at a median of 230 ms. The other load on the machine differed between those two runs.

## The fault suite

`ecstream chaos` runs one fault at a time under a steady load of four producers, and requires
recovery before the next, so that each pause has one cause. Overlapping faults, partitions and lost
unsynced writes are left to the simulation. Each check is a constant of `Invariant`.

A fault on a healthy cluster often proves nothing, because data is released within a fraction of a
second. So the suite makes the damaged data matter:

| Concern | What the suite does |
| --- | --- |
| A lost or damaged payload disk holds nothing that is needed | Pauses every processor first. After the repair it empties the other source's disk too |
| A lost sink disk holds no retained result | A second subscription retains results through the fault; each sink must then serve them alone, with the bytes that the main subscriber got |
| That subscription hides release while a sink is down | The seed omits it in a third of the other faults |
| Output resumes only because the node came back | A tolerable fault lasts until output has caught up |
| The client's window, not the source, stops a flood | The window is as large as the backlog bound. With the default 64 MB the flood saw 0 refusals; now it saw 330, and the steady producers 0 |

With the repair of payload records removed from the server, `--faults flipped_bits` failed at the
first seed: 3,101 results for 36,891 acknowledged events of one producer. Unit tests plant eight
other defects in result streams.

### Results

Neither run violated an invariant; both had `--no-pause-limits`, 10 processors and label share 0.1.
Seed 1 ran every fault once at 5,000 events/s (9.1 million results, floods included). Seed 2 repeated
nine kinds for 400 s at 20,000 events/s (29.0 million results). Longest pauses in ms:

| Fault | Seed 1: acknowledgements | output | Seed 2: acknowledgements | output |
| --- | --- | --- | --- | --- |
| none | 34 | 24 | | |
| kill r processors | 89 | 32 | | |
| pause r processors | 82 | 75 | | |
| kill a source | 131 | 75 | | |
| pause a source | 105 | 46 | | |
| kill the driving sink | 44 | 110 | | |
| pause the driving sink | 74 | 180 | | |
| kill the leader | 451 | 335 | | |
| pause the leader | 520 | 384 | | |
| a source and a sink | 51 | 61 | 239 | 279 |
| rolling restart | 528 | 390 | | |
| empty disk | 115 | 49 | 357 | 344 |
| old disk | 108 | 50 | 125 | 66 |
| flood | 69 | 73 | 171 | 136 |
| duplicate producer id | 161 | 125 | 49 | 60 |
| malformed frames | 59 | 55 | | |
| kill every node, with 1 to 2.5 s of downtime | 14,330 | 14,324 | 18,324 | 19,671 |

The 75 ms with paused processors exceeds the 50 ms limit, and has to be measured on an idle machine.

One test run failed with a source that had exited without a message. The kernel's log showed several
4 GB heaps killed for lack of memory in those seconds, while several clusters shared the machine. A
suite process that ran then also ended without a message, and the log did not list it; that remains
unexplained, and the same seed passed with 1 GB heaps.

## Thirty minutes with the pause limits

Commit 8e4f92f, `ecstream chaos --duration 1800 --rate 20000`, with the default 27 nodes and pause limits.
Each run had an 8-core AMD EPYC VM with ext4 to itself, and was made once.

| Options | Faults | Results checked | Mean CPU | Violations |
| --- | --- | --- | --- | --- |
| `--seed 1` | 110 | 85.5 million | 75% | **1**: `OUTPUT_HAS_NO_PAUSE` |
| `--seed 2 --tls --label-share 1.0` | 97 | 69.4 million | 77% | 0 |

**Seed 1 failed**: in one of its five `kill_processors` faults, output paused for 53 ms, against a limit
of 50. Acknowledgements, which need no processor, paused for 64 ms in the same fault. That suggests a
shortage of CPU, but the cause was not established. No result was lost, duplicated or wrong.

The rate was meant to leave the VM under 60% CPU, and none did. In six trials of 40 to 50 s with
`--faults none`, CPU use began at over 90% while the JVMs compiled, and fell to 66 to 74% at 1,000, 5,000
and 20,000 events/s alike (about 60% with 10 processors). So the default rate was chosen, before the runs. Two of the three trials with TLS
and label share 1.0 exceeded the 50 ms limit without a fault, 3 and 2 times, first with 64 and 56 ms.

Longest pauses in ms, over 4 or 5 faults of each kind. Those of many seconds are from faults that
stop every processor, for which no limit applies.

| Fault | Seed 1: acknowledgements | output | Seed 2: acknowledgements | output |
| --- | --- | --- | --- | --- |
| `none` | 34 | 27 | 46 | 31 |
| `kill_processors` | 64 | 53 | 50 | 49 |
| `pause_processors` | 80 | 44 | 38 | 36 |
| `excess_processors` | 55 | 50 | 55 | 48 |
| `kill_all_processors` | 212 | 16,239 | 163 | 19,295 |
| `kill_source` | 160 | 149 | 111 | 76 |
| `pause_source` | 181 | 191 | 123 | 61 |
| `kill_sink` | 109 | 199 | 75 | 116 |
| `pause_sink` | 97 | 153 | 80 | 138 |
| `kill_leader` | 370 | 319 | 366 | 359 |
| `pause_leader` | 481 | 373 | 499 | 437 |
| `any_node` | 371 | 351 | 119 | 105 |
| `source_and_sink` | 165 | 222 | 167 | 119 |
| `rolling_restart` | 336 | 357 | 545 | 361 |
| `kill_cluster` | 14,648 | 17,483 | 14,387 | 22,205 |
| `empty_disk` | 278 | 260 | 275 | 249 |
| `old_disk` | 121 | 109 | 87 | 206 |
| `successive_disk_loss` | 565 | 25,072 | 355 | 317 |
| `flipped_bits` | 229 | 20,858 | 444 | 22,265 |
| `stalled_subscriber` | 429 | 280 | 514 | 400 |
| `flood` | 151 | 116 | 547 | 485 |
| `duplicate_producer_id` | 81 | 73 | 73 | 49 |
| `malformed_frames` | 189 | 72 | 39 | 26 |
