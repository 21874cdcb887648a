# A fenced reader kept polling results

- **Found by** an independent model tester.
- **Symptom:** after its commit had failed as fenced, a reader polled 441,482 results in Java, and about 1.4 million in Python.
- **Cause:** only the end of a `Subscribe` call stopped the polls, and it follows the unread responses.
- **Fix:** a commit that finds a fence, a deletion, a division or a restore fails all later polls. While its buffers are full, a shard's reader commits offset 0 every 200 ms, which changes nothing and fails at a fence.
- **Tests:** `SubscriberTest`, `test_fenced_reader.py`.
- **Cost:** up to five log entries a second for each shard's reader that is behind.
