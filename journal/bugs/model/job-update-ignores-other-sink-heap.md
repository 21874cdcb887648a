# A job update checked the heap of only one sink

- **Found by:** an independent model tester.
- **Cause:** The sink that received the call checked its own heap, and a starting sink checked only the first job.
- **Fix:** The update is checked against the heap that each sink's session has recorded, and a starting sink checks the latest job.
- **Test:** `SinkHeapTest`.
- **Cost:** a sink that was too small for an accepted update now refuses to start until its heap is raised.
