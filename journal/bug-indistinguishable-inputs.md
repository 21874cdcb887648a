# Inputs that `produce` cannot tell apart

Found by a model that read this journal. All are open, and have expected failures in `ProduceCommandTest` and `InputIdentityTest`.

| Bug | Why it is open |
| --- | --- |
| A cut last value without a line break is sent | A complete file that ends in `71` has the same bytes and metadata as a cut one that should end in `715`. Any rule sends both or refuses both, and refusing both rejects files that editors save |
| Rows are repeated from another path if the first two rows both differ | Recognizing an arbitrary overlap needs state for every event, and the metadata is bounded. A sliding window needs less: see below. Rounded rows have the same ids as a new file whose ids restart, which must be sent. Recording the path under `--producer-id` was not tried: see [the cost](changing-files.md) |
| A cursor of 0.2.0 or 0.3.0 takes `001` for `1` | The cursor has the same bytes for both inputs. Refusing both would end the resumption of stored cursors |

## A design for sliding windows, not built

If a suffix of one file is a prefix of another, the event with the least hash in that overlap is a running minimum of the first file read backwards, and of the second read forwards.
A file of n events has about ln n of each. Recording the first kind as aliases and looking up the second would find every such overlap.
It would read each unknown file twice before it sends an event, and use about 17 producer ids for a million events instead of 3. It cannot work on a pipe, or without ids, where equal rows are ordinary.
