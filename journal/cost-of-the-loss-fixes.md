# What the fixes after 205fe471 cost

## The event path

The fixes copy a manifest's columns, reopen idle segments, charge subscribers' reads and count the Java clients' timeouts from their last progress.
205fe471 and 7ab901d6 ran alternately, three times each, on one shared 32-core virtual machine. The later commit also has the challengers and the changes of flow control, so this does not time the fixes alone.

Each run used `experiments/one-machine/measure.sh freight '--processors 100'`, with `--unique-ids`, a label share of 0.02, 2 processors of each group paused, and 10 s for each rate. No result was wrong or missing. The file system was not recorded.

| Events/s | Commit | Median, ms | p99.9, ms | Nodes' CPU seconds per million events | Steal, cores |
| --- | --- | --- | --- | --- | --- |
| 20,000 | 205fe471 | 77, 14, 13 | 241, 61, 58 | 170, 190, 177 | 9.7, 0.2, 0 |
| | 7ab901d6 | 15, 13, 13 | 32, 47, 34 | 177, 160, 152 | 0, 0, 0 |
| 1.5 million | 205fe471 | 69, 21, 16 | 185, 68, 125 | 4.21, 3.31, 2.73 | 10.5, 1.5, 0 |
| | 7ab901d6 | 78, 17, 16 | 382, 46, 28 | 4.29, 2.64, 2.62 | 10.4, 0, 0 |
| 5 million | 205fe471 | 5,591, 114, 26 | 10,805, 636, 48 | 3.05, 2.40, 1.74 | 17.8, 8.1, 0 |
| | 7ab901d6 | 44, 29, 28 | 135, 64, 46 | 2.17, 1.89, 1.82 | 5.7, 0.1, 0 |

Steal explains most of the spread, and only the third pair had none. In that pair the CPU time was 4% lower at 1.5 million events/s and 5% higher at 5 million.

## The join

In one run each on four contended cores, `kafka join` took 39 instead of 36 s for 8,000 events/s. Each match now waits for a barrier.
With 88 partitions on overloaded cores, that raised the greatest latency from 4 to 6 s to 16 to 24 s. It is [7 to 10 s after a fix](bugs/kafka/join-barriers-wait-in-turn.md).

## The other interfaces

`experiments/interfaces/compare.sh FILE distance_miles COPY_COUNT 1 CHECKOUT` sent the 2013 New York flights, 97% labelled, with seven hashed columns and with 40 numeric ones.
The two jobs ran at once, each on 16 cores of an otherwise idle AMD EPYC with ext4, with 3 processors, one broker and no ahead-of-time caches. The commits alternated, in two series of three runs each.
Four of the twelve runs exceeded the series' time limit and printed nothing: two of 205fe471 and one of d1f71f96 with the largest inputs, under steal, and one of 205fe471 in the other series.
So **only the smallest input has three runs of both commits**. The other eight runs found every id and label once, and the same predictions in all three readers.

d1f71f96 has the fixes of two regressions, in [Python's string columns](bugs/clients/string-columns-indexed-slowly.md) and in [`produce` without ids](bugs/files/unused-numbers-hashed-slowly.md). By the means, these differences remain:

- With the largest inputs, no command needs over 6% more wall or CPU time.
- With 100,000 to 200,000 rows, `produce` needs 9 to 18% more CPU time and 4 to 13% more wall time. That is 1 to 2 CPU seconds, and does not grow with the input, so the likely cause is the compilation of the new checks.
- Python's `send` needs 11 to 29% more CPU time in three of the four cases above 1,000 rows, at most 0.15 s. With hashed columns, the dictionary is slower than `pandas.factorize`. The numeric case was not profiled.
- With 1,000 rows, the commands need up to 11% more time.

Each cell lists the runs as wall/CPU seconds of the client. A command's time includes the JVM's start. The readers get four times the rows, one copy from each sender.

### 1,000 rows

| Step | Hashed, 205fe471 | Hashed, d1f71f96 | Numeric, 205fe471 | Numeric, d1f71f96 |
| --- | --- | --- | --- | --- |
| `produce` with ids | 2.73/4.96, 2.63/4.81, 2.41/4.40 | 2.66/5.09, 2.87/5.76, 2.66/5.00, 2.64/5.30, 2.40/4.27 | 2.80/5.67, 2.85/5.26, 2.62/5.39 | 2.66/5.51, 2.85/6.36, 2.75/6.01, 2.94/5.92, 2.42/5.30 |
| `produce` without ids | 1.84/3.87, 2.13/4.46, 1.80/3.91 | 2.06/4.16, 2.15/4.33, 2.13/4.70, 2.10/4.57, 1.84/3.83 | 2.17/4.89, 2.12/5.24, 1.91/4.35 | 2.10/5.24, 2.18/5.62, 2.29/5.69, 2.25/5.51, 1.86/4.65 |
| Python `send` | 0.12/0.05, 0.11/0.05, 0.10/0.05 | 0.10/0.05, 0.13/0.05, 0.14/0.06, 0.11/0.06, 0.12/0.05 | 0.09/0.05, 0.10/0.04, 0.10/0.05 | 0.09/0.05, 0.09/0.05, 0.11/0.05, 0.10/0.05, 0.12/0.05 |
| `kafka import` | 3.31/8.23, 3.76/9.51, 3.26/7.52 | 3.25/7.74, 3.74/9.05, 3.73/9.72, 3.81/8.91, 3.41/8.39 | 3.53/8.43, 3.48/8.43, 3.20/8.37 | 3.31/7.89, 3.60/9.17, 3.83/9.64, 3.91/9.11, 3.51/8.89 |
| `consume` | 1.51/2.76, 1.27/2.57, 1.35/2.62 | 1.40/2.71, 1.57/3.04, 1.58/3.06, 1.53/3.00, 1.48/2.75 | 1.61/3.25, 1.41/2.73, 1.41/2.76 | 1.34/2.71, 1.64/3.27, 1.52/3.08, 1.60/3.31, 1.33/2.77 |
| Python `poll` | 0.04/0.04, 0.06/0.03, 0.05/0.04 | 0.06/0.03, 0.06/0.04, 0.04/0.03, 0.05/0.04, 0.07/0.04 | 0.07/0.04, 0.09/0.04, 0.05/0.03 | 0.05/0.04, 0.06/0.04, 0.06/0.05, 0.05/0.04, 0.04/0.03 |
| `kafka export` | 3.77/8.02, 3.55/7.38, 3.79/7.53 | 3.87/7.38, 3.85/7.59, 4.09/8.23, 4.11/8.24, 3.59/7.31 | 4.73/9.49, 3.63/7.08, 3.74/7.42 | 3.96/7.92, 4.21/8.02, 4.23/8.47, 4.29/8.33, 3.98/8.12 |

### 200,000 hashed and 100,000 numeric rows

| Step | Hashed, 205fe471 | Hashed, d1f71f96 | Numeric, 205fe471 | Numeric, d1f71f96 |
| --- | --- | --- | --- | --- |
| `produce` with ids | 3.05/9.56, 2.94/10.16 | 3.29/11.26, 3.36/12.48, 3.12/11.13 | 2.84/10.03, 2.74/9.30 | 3.26/11.20, 3.28/12.27, 2.93/10.34 |
| `produce` without ids | 2.47/9.65, 2.33/8.75 | 2.45/10.83, 2.75/11.31, 2.41/10.38 | 2.49/8.62, 2.24/8.15 | 2.49/9.05, 2.39/9.47, 2.47/8.85 |
| Python `send` | 0.62/0.31, 0.55/0.30 | 0.59/0.34, 0.61/0.38, 0.60/0.44 | 0.31/0.27, 0.26/0.18 | 0.33/0.25, 0.29/0.24, 0.33/0.26 |
| `kafka import` | 4.14/15.02, 4.26/16.22 | 3.97/14.61, 4.19/15.74, 3.85/15.48 | 4.07/15.81, 3.56/14.38 | 4.08/15.73, 4.13/16.89, 4.17/17.37 |
| `consume` | 1.97/5.38, 1.86/5.04 | 2.10/5.63, 2.13/5.39, 1.88/5.08 | 1.93/4.87, 1.75/4.83 | 1.81/4.72, 1.94/4.92, 1.98/5.06 |
| Python `poll` | 0.69/0.75, 0.56/0.62 | 0.74/0.78, 0.69/0.73, 0.68/0.73 | 0.25/0.26, 0.32/0.31 | 0.28/0.29, 0.31/0.29, 0.26/0.27 |
| `kafka export` | 5.82/19.90, 5.01/16.95 | 6.25/19.20, 5.65/17.34, 5.75/16.91 | 5.14/18.80, 4.60/15.36 | 5.48/18.63, 4.91/17.75, 5.00/17.07 |

### 1,010,328 hashed and 336,776 numeric rows

| Step | Hashed, 205fe471 | Hashed, d1f71f96 | Numeric, 205fe471 | Numeric, d1f71f96 |
| --- | --- | --- | --- | --- |
| `produce` with ids | 5.88/17.06 | 5.68/17.45, 5.63/17.60 | 4.03/15.24 | 4.09/14.63, 3.90/14.60 |
| `produce` without ids | 3.99/16.35 | 3.99/17.25, 3.51/16.95 | 3.05/12.19 | 2.90/12.27, 3.07/12.42 |
| Python `send` | 2.44/1.57 | 2.34/1.49, 2.30/1.36 | 0.49/0.42 | 0.62/0.57, 0.63/0.51 |
| `kafka import` | 5.42/22.38 | 6.09/25.89, 4.82/21.25 | 4.94/22.25 | 5.18/24.69, 4.47/20.20 |
| `consume` | 3.88/10.80 | 3.95/11.02, 3.66/10.05 | 2.31/6.81 | 2.48/6.53, 2.40/6.63 |
| Python `poll` | 2.49/2.80 | 2.28/2.52, 1.95/2.18 | 0.98/1.12 | 0.98/1.05, 0.88/0.98 |
| `kafka export` | 11.19/39.97 | 10.20/31.39, 9.97/32.88 | 6.95/24.28 | 6.44/25.01, 6.16/24.19 |
