# A quiet producer was refused beside a flood of small requests

- **Found by:** an independent model tester (data path).
- **Symptom:** A producer with 176 KB of the backlog was refused while 1.6 MB were free.
- **Cause:** Shares of the backlog were counted in events, but each micro-batch of the flood was charged 4 KiB.
- **Fix:** `ProducerCharges` counts each range's result bytes and its part of the charge per micro-batch.
- **Test:** `ProducerChargesTest.chargesAFloodOfOneEventRequestsForItsMicroBatches`.
- **Cost:** None.
