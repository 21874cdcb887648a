# A link that the processors share carries fewer results than in 0.3.0 (open)

- **Found by:** an independent model tester, who compared `OverloadTest` with that of 0.3.0.
- **Symptom:** With 500 kB/s for the output of all processors together, 0.3.0 had to deliver over 50,000 results in 10 s. The cluster now delivers 36,254. The test had been given twice the bandwidth (44cc56ff), then a lower limit (cd144486), then one such link per sink (cc34233c).
- **Cause:** Since 44cc56ff each reply goes to both sinks. It is not flow control: the link is busy 99.96% of the time, with 1.06 to 1.07 dispatches per micro-batch, so without any repeated dispatch it would carry under 39,000.
- **Why it stays:** One copy of each reply needs a driving sink again, whose failure paused the output for at least its heartbeat timeout of 70 ms. `FaultMatrixTest` now requires a gap below 50 ms. No smaller encoding of the replies was tried.
- **Tests:** `OverloadTest.aSharedLinkOfTheProcessorsCarriesTheRepliesForAThirdOfTheLoad` has the original link and limit, as an expected failure. `aSaturatedSharedLinkIsFullyUsedAndTheTimeFromRequestToResultStaysBounded` has the original lag limits of 500 to 2,500 ms, counted from the request.
