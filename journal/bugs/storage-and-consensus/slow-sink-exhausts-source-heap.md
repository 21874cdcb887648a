# A slow link to one sink exhausted a source's heap

- **Found by:** an independent model tester.
- **Symptom:** With 4 Mbit/s to one sink, a source exited with `OutOfMemoryError` within a minute.
- **Cause:** A send queue counts serialized bytes, but a manifest's columns were views of a payload that is 20 times as large.
- **Fix:** The manifest has a copy of its columns.
- **Test:** `DispatchEncoderTest.aManifestDoesNotRetainThePayload`.
- **Not chosen:** copying every message that waits in a long queue. It would cover other views too, but costs the role thread most in an overload.
- **Later:** the [memory account](../../memory-account.md) bounds the sum of a node's send queues.
