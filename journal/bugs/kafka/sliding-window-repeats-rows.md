# `produce` repeated the rows of a sliding window under another path

> Superseded by [`produce` finds overlaps in a local index of keys](../../produce-key-index.md).

- **Found by** a model that read this journal.
- **Symptom.** After a file with the ids 1 to 4, one with 3 to 5 was sent whole, with exit code 0. So was the second part of two sent files that were concatenated.
- **Cause.** An input was known only by its path and its first two events, and only the start of a new input was looked up.
- **Fix.** The metadata also has hashes of the first and last four events of each input with an id column. Before it sends, `produce` searches the whole file for those of all other inputs.
  It refuses the file if they occur in sequence, at an index that aligns its uncommitted events with committed ones. It cannot skip the overlap instead, since it has no hash of the other rows.
- **Against false refusals.** All four events must match unless the overlap is shorter, so ids may restart. An event that recurs in the file matches none. The hash includes the label, so late labels are sent.
- **Rejected.** Aliases for the running minima of the event hashes need about 17 producer ids for a million events, which divides the capacity for files by five.
- **Tests.** `InputIdentityTest`, from `repeatsNoRowOfASlidingWindowUnderAnotherPath` on. With real processes, 16 parallel runs each recorded their range, and a window over a killed run was refused.
- **Cost.** Without `--producer-id`, a file with ids and events to send is parsed twice. A million rows of 40 features took 13.9 and 13.0 s of CPU, against 9.4 and 10.0 s with b1ccc64b, on four cores of a loaded machine.
  An input takes 118 more bytes of metadata, which stay when its id is deleted. A run makes one more call per 37 recorded inputs, and parallel runs contend for the last page. A two-row file still took 1.8 s with 1,200 recorded inputs, against 2.1 to 3.3 s on the new cluster. At the metadata limit, it warns and records nothing.
- **Open.** [These overlaps](../files/indistinguishable-inputs.md) are still missed.
