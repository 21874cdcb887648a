# Inputs that `produce` cannot tell apart

Found by a model that read this journal. All are open, and have expected failures in `ProduceCommandTest` and `InputIdentityTest`.

| Bug | Why it is open |
| --- | --- |
| A cut last value without a line break is sent | A complete file that ends in `71` has the same bytes and metadata as a cut one that should end in `715`. Any rule sends both or refuses both, and refusing both rejects files that editors save |
| Rows are repeated from another path if the first two rows both differ | Recognizing an arbitrary overlap needs state for every event, and the metadata is bounded. Rounded rows have the same ids as a new file whose ids restart, which must be sent. Recording the path under `--producer-id` was not tried: see [the cost](changing-files.md) |
| A cursor of 0.2.0 or 0.3.0 takes `001` for `1` | The cursor has the same bytes for both inputs. Refusing both would end the resumption of stored cursors |
| 0.2.0's `produce` repeats a file that a later release has resumed | That binary takes any other cursor for another file. Only a source that refuses the ids that it then creates could stop it; this was not tried |
