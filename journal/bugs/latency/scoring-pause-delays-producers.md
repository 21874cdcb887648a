# The start of a pause of scoring delays producers

- **Found by:** an independent model tester (review of the fault tests), who compared `CreditWindowTest` with the tests of 0.3.0.
- **Symptom:** When scoring stops, busy producers wait for up to 400 ms before the backlog takes their events. 0.3.0 delayed none.
- **Cause:** `CreditWindow` lifts its limit only after 400 ms without progress, because a saturated link gives shorter gaps too.
- **Failed attempt:** With 40 ms no producer waits, but gaps on saturated links then lift the limit. Simulated output under an overload fell to 1,700 to 3,000 events/s, and a quiet producer waited for up to 4.9 s.
- **Fix:** The sources' [steady credit](../../two-sources.md#the-changes-each-alone) admits the earlier load for those 400 ms.
- **Test:** `SteadyLoadDelayTest.theStartOfAnOutageDoesNotDelayAcknowledgements` and `SteadyCreditTest.aStallOf400MillisThrottlesNothing`. They replace an expected failure of `CreditWindowTest`, which modelled the sink alone.
