# The join stopped after its sources were replaced

- **Found by:** an independent model tester (clients and connectors).
- **Symptom:** After `cluster resize` had replaced both sources, `kafka join` read no further input and did not exit. The import and the export continued.
- **Cause:** The join requests the latest job through a `ProducerInspector`, which learned new sources only from the producers of its process. The join has none.
- **Fix:** Each inspector keeps a `Produce` call without requests to every source, and follows the list in its heartbeats. Polling, as for the sinks, was not used: a busy client could miss the one second in which a leaving source names its successors.
- **Test:** `ProducerInspectorTest`.
- **Cost:** An inspector receives 40 heartbeats per second from each source.
