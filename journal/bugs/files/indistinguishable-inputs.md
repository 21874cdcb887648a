# Inputs that `produce` cannot tell apart

> Superseded by [`produce` finds overlaps in a local index of keys](../../produce-key-index.md).

Found by a model that read this journal. All are open, and have expected failures in `ProduceCommandTest` and `InputIdentityTest`.

| Bug | Why it is open |
| --- | --- |
| A cut last value without a line break is sent | A complete file that ends in `71` has the same bytes and metadata as a cut one that should end in `715`. Any rule sends both or refuses both, and refusing both rejects files that editors save |
| Rows are repeated from another path if the first two rows both differ, and [the search for overlaps](../kafka/sliding-window-repeats-rows.md) misses them | An excerpt from the middle, or a part that is reordered or has changed first and last rows, needs state for every event, and the metadata is bounded. Rounded rows have the same ids as a new file whose ids restart, which must be sent. Without ids, equal rows are ordinary. A pipe cannot be searched before it is sent. An input that has not yet committed the shared rows may never do so, so two simultaneous runs both pass. An input of an earlier release has no range until `produce` runs on it again. Recording the path under `--producer-id` was not tried: see [the cost](../../changing-files.md) |
| A cursor of 0.2.0 or 0.3.0 takes `001` for `1` | The cursor has the same bytes for both inputs. Refusing both would end the resumption of stored cursors |
