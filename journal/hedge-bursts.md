# Hedges that fill a link which has just saturated

## Problem

`FloodTest` lowers the capacity of the replies' link to a fifth of the load. In about 1 seed of 10, the quiet producer's results still took 1.4 to 3 s after 3 s, against a limit of 200 ms.
A trace showed an output of 1,000 events/s for those 3 s, on a link that carries 4,000. Three quarters of the link carried repeated replies (P9).

1. The latency estimate took a sample only at a micro-batch's k-th reply. None came in the first 150 ms, in which the two sinks hedged 140 micro-batches about 560 times.
2. Those repeats queued for longer than 1.6 s, which was the longest wait before a hedge. So the micro-batches behind them were hedged too, and kept the queue that long.

`CongestionTest` with `lookahead` and 2.5 MB/s for manifests had the same burst. The hedge delay was 10 ms, because it followed only the round trip to the processors, while the manifests took 7 to 28 ms.
A holder that was only behind was then penalized, and its runs were dispatched twice.

## Changes

The quiet producer's worst latency in ms, in the first 3 s and in the following 6 s. Each row includes those above it, except where it says otherwise.

| Variant | Seeds | First 3 s, median | Following 6 s: seeds above 200 | Worst |
| --- | --- | --- | --- | --- |
| Before | 8 | 1,540 | 2 | 2,964 |
| Each of the first k replies is a sample, which counts for as long as it waited, up to 100 ms | 12 | 990 | 1 | 1,581 |
| That sample may exceed the limit of 1.6 s, and any reply prolongs it | 12 | 990 | 1 | 2,784 |
| A second immediate hedge needs at least one reply; samples count for up to 400 ms | 12 | 910 | 1 | 1,585 |
| Only that rule for the second hedge, without samples | 12 | 1,180 | 1 | 3,522 |
| The largest recent sample counts instead of the latest, and repeated replies do not prolong it (chosen) | 24 | 890 | 0 | 177 |

The latest sample was the wrong one: connections share the link, so a short message overtakes a long one, and one prompt reply released all the waiting hedges.

The hedge delay is now also at least four times the manifests' latency, within `hedge.max_delay_ms`. That row of `CongestionTest` then has no hedge at 2.45, 2.5 and 2.55 MB/s, where it had about 700 hedged micro-batches and no margin.

With all of this, a quiet producer stays within 200 ms from the start of a flood in 38 of 40 seeds. The other two have 256 and 266 ms.

## Cost and limits

- After a reply that took t, a hedge waits up to `3 t - 50 ms`, for at most t or 400 ms. Below 17 ms that changes nothing, and it never applies to a disconnected holder.
- If a whole group is paused just before its first hedge, the second one comes after 50 ms instead of 20.
- Where the commits share a saturated link with the replies, the quiet producer's acknowledgement exceeded 50 ms in 4 of 24 seeds, with up to 490 ms, against 1 of 40 before. Removing the samples alone left 3 of 40, and removing the manifests' latency alone 3 of 40.
  In the two traces, a sink's replica of the order was hundreds of events behind its peer's results. The cause was not established.
- The first 3 s remain slow. The link is silent for 70 ms while its first messages share it, `CreditWindow` takes that for a stall, and the window triples.
