# A Java subscriber leaked the buffers of a call to a dead sink

- **Found by:** an independent model tester (clients), as a report of Netty's leak detector.
- **Symptom:** A sink was killed while a subscriber's queue was full. Closing that subscriber leaked direct memory, up to the call's flow-control window of 4 MiB.
- **Cause:** gRPC sends a cancellation through the connection's pipeline, which no longer existed. The call kept its unread responses until they were requested.
- **Fix:** `NodeChannels.cancelCall` requests all responses after the cancellation, and the listener ignores them. The other streaming calls request everything at their start.
- **Test:** `NodeChannelsTest.cancelsACallWithUnreadResponsesAfterItsConnectionHasClosed`.
- **Cost:** One task per cancelled call. Those responses are parsed.
