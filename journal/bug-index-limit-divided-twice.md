# More sink pairs lowered the limit of the result index

- **Found by:** an independent model tester (check of the server's fixes).
- **Symptom:** With heaps of 384 MiB, a second sink pair lowered the limit on all unconsumed micro-batches from 293,216 to 98,304.
- **Cause:** [The count in the metadata](bug-source-without-sinks-ignores-index-limit.md) covers all pairs, but a source's heap was still divided by their number, as for a count per pair.
- **Fix:** The count is compared with the whole heap for the index.
- **Test:** `NodeBoundsTest.moreSinkPairsDoNotLowerTheIndexLimit`.
- **Cost:** None. A sink's heap still counts as if its pair had every micro-batch.
