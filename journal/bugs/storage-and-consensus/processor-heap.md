# A large piece might exhaust every processor's heap

- **Found by:** a model's reading of the journal.
- **Result:** Not reproduced. Two real processors of a 1+1 code, so that a piece is a whole micro-batch, were paused while 30 labelled
  micro-batches of about 4 MiB were committed, with exponents from -900 to 900. Each case ran once, and no node exited.

| Features | `batch.max_events` | All results after | Peak resident size |
| --- | --- | --- | --- |
| 16,384 | 32 | 5 s | 177 MiB |
| 5 | 100,000 | 14 s | 272 MiB |

The [heap follows the largest piece and reply](../../library-review.md#a-processors-memory) that a job allows. The goal of 128 MB resident is still
missed under a backlog; the [deployment guide](../../../docs/deployment.md#jvm-options) states the larger sizes.
