# The baseline: v0.1.0

Later versions are measured against v0.1.0, commit `deb1b88`. It had to carry real input through a
real cluster with right answers, at any rate.

All runs: an otherwise idle 32-vCPU AMD EPYC virtual machine, ext4, 8+2, every node a process.

## The flights file

336,776 events, 97% labelled, through `job init`, `cluster start --processors 30`,
`produce --rate 25000` and `consume`. A gap is the time between two reads of `consume`'s output.
The runs alternated with `b6794a3`, a later commit.

In all ten runs, `ecstream replay` matched every bit, and an independent Python implementation
confirmed the order and each probability to 2.7e-15. Log loss was 0.4745; the base rate gives 0.5564.

| Phase | Longest gap of v0.1.0, ms | Of `b6794a3` |
| --- | --- | --- |
| A run without faults | 35 | 25 |
| Before the first fault | 30, 28, 30 | 35, 34, 32 |
| The first 2 of every group paused | 25, 28, 21 | 19, 18, 30 |
| Resumed | 31, 27, 28 | 21, 24, 18 |
| Killed | 24, 28, 30 | 28, 22, 28 |
| 3 of one group killed and restarted, one run | 25 | 24 |
| All 30 killed, and `cluster start` 1 s later, one run | 4,668 | 4,650 |

The faults add nothing that shows above the gaps of a run without them. 3 of one group were expected
to stall the output, but the other groups take over their work.

## Generated load

`ecstream bench --config FILE --rate 500000 --duration 10`, with 2 of every group failing. One run
each, on one cluster per size. No result was wrong, refused or missing. The rate was chosen, not
searched for.

| Processors | Label share | Fault | Updates/s | p50, ms | p99.9, ms | Longest gap, ms | CPU s per million events |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 40 | 0.02 | pause | 1,746 | 14.5 | 33 | 20 | 24 |
| 40 | 1.0 | kill | 1,757 | 13.6 | 34 | 17 | 22 |
| 400 | 0.02 | pause | 1,686 | 16.5 | 100 | 69 | 34 |
| 400 | 1.0 | kill | 1,756 | 14.3 | 68 | 38 | 25 |

The 69 ms gap misses the 50 ms bound. It came after the 80 processors resumed, and acknowledgements,
which involve no processor, had a 70 ms gap in the same run. That suggests competition for the
machine's cores, not a wait for replies; it was not isolated. [throughput.md](throughput.md) has the
changes that followed, and [earlier-benchmarks.md](earlier-benchmarks.md#against-010) compares the releases.
