# A stored offset without a token skipped results after a restore

- **Found by** an independent model tester.
- **Symptom:** a subscription was created again after a restore. Its reader opened at its stored offset, and lost 900 results.
- **Cause:** the sink [counted the subscription's last commit as this reader's](../../offsets-without-a-history-token.md). It also verified no offset up to a filter's position.
- **Fix:** the last commit counts only for a call that continues a running subscriber. Any other offset past the position needs a token unless no restore can lie below it,
  and so does one between a filter's last commit and its position. A refused token gets the offset of the divergence if the cluster has its segment.
- **Tests:** `ConsumeRestoreTest`.
- **Cost:** in a cluster that has ever restarted, a program without tokens is refused after a crash between its write and its commit.
- **No fix is possible** for a program that opens at the position and drops results itself: its calls are those of one that stores them.
