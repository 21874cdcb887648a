# Partly received requests were unbounded

- **Found by:** a review of the libraries, by reading.
- **Symptom:** Each open call could hold 8 MiB that no budget counted. No exhaustion was reproduced.
- **Cause:** gRPC assembles a message before any interceptor sees it.
- **Fix:** A stream tracer charges each fragment to a budget of the node, and ends the call that exceeds it.
- **Open:** Idle connections are bounded only by the limit of open files.
- **Test:** `PartialMessageLimiterTest`.
- **Cost:** While stalled calls hold the budget, requests of over 16 KiB are refused and retried.
- **Advisories:** Public issue threads name Netty fixes up to 4.2.18, and none for 4.2.22, gRPC 1.86.0 or protobuf 4.36.2; the release notes of those three were not found. [gRPC up to 1.83 was reported](https://github.com/grpc/grpc-java/issues/12930) not to enforce its limit of calls per connection; the bytecode of 1.86.0 sets that limit.
