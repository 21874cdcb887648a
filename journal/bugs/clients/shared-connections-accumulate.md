# Each pause of a source added shared connections that never closed

- **Found by:** an independent model tester.
- **Symptom:** 200 Java producers with `maxConnectionCount` 2 had 12 connections to a source after five pauses of it.
- **Cause:** A timeout replaces the shared connection, which closes once its calls have ended. Those of idle producers never ended.
- **Fix:** An idle call on a replaced connection is opened again. A busy one sends nothing until it has its answers, and is then idle.
- **Tests:** `SharedConnectionsTest.theCallsOfIdleProducersLeaveAReplacedConnection` and `SlowLinkTest.aBusyCallLeavesAReplacedConnectionAfterItsAnswers`.
- **Cost:** One producer's timeout reopens every call of its connection, and a busy producer continues at its other source meanwhile.
