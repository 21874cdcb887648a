# Cancelled calls exhausted the heap of a starting sink

- **Found by:** a run with several limits at once.
- **Symptom:** On saturated cores, a sink of 384 MiB took over a minute to start, and ran out of heap beside 2,000 subscribers.
- **Cause:** Its API listens before its role runs. Each call queued a task for the role thread, which kept the call and its connection reachable after the client's timeout. The limits had released both by then. A dump had 52,621 calls and 10,397 connections.
- **Fix:** A cancelled call and a closed connection are released by a task of the role thread, which runs after their own tasks.
- **Test:** `ClientLimitsTest.aCancelledCallAndItsConnectionStayChargedUntilAStalledRoleHasRunItsTasks`.
- **Not chosen:** listening only once the role runs. It would not cover a role that stalls later.
