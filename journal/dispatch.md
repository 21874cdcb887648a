# Who dispatches, and who scores

> Superseded, wholly or in part, by [early-dispatch.md](early-dispatch.md).

The starting design had sources push pieces as soon as a micro-batch was sealed, sinks pull again on
a timeout, and left open whether both sinks drive the processors. Three choices changed that. They
were made by reasoning, before any code; the other options were not built, so they have no numbers.

## The sink pulls, after the commit

Pushing before the commit overlaps encoding with consensus. It also needs a credit window at each
source, a second path for hedges and a third for catch-up, processors and sinks that skip rejected
rows, and state for micro-batches that never commit. When the driving sink asks a holder for
committed micro-batches, all of those are one message, the sink's window is the credit, and the sink,
which sees the replies, is the one that picks the processors. Commits arrive in groups, which gives
runs of micro-batches for one message per processor.

The price is one serial stage. At 1.5 million events/s on 400 processors the median acknowledgement
took 14.7 ms and the median result 19.7 ms, so pushing could have saved at most 5 of 200 ms.

## One sink drives, and the other follows

Two driving sinks fail over with no pause, but double the encoding, the processors' work and, at
label share 1, a stream of 516 MB/s per sink. A sink that has been down must copy results from the
other anyway, because their payload may be released. Making that the normal path costs 37 bytes an
event and a takeover pause: 104 to 159 ms across machines, of which 100 ms is the subscriber's own
silence timeout.

Wrong guess: the first takeover rule was "no progress for 70 ms". Under overload the standby then
took over from a driver that was merely waiting for the same holders, and doubled the load. Now the
driver sends heartbeats: 70 ms of silence, or 300 ms without progress.

## A lost gradient is fetched, not rebuilt

Under the coded plan, the gradient of a lost data piece could come from rebuilding its rows out of k
pieces. That moves k pieces to the sink, and needs a second decoder, for rows. A holder can send the
labelled rows, which is never more bytes and is the lookahead path. So rows are never rebuilt.

## Results are written late

A result must be synced on both sinks or consumed before its payload is released. Writing at once
would add 222 MB/s at 3 million events/s, 11% on top of the payload, to the resource that limits
throughput. The store waits 500 ms, by which time a live subscriber has committed its position; with
one, the sinks write no results at all.
