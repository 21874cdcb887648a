# A flood's queue stayed at 1 s

- **Found by:** traces of real processes [without spare CPU](overload-without-spare-cpu.md).
- **Symptom:** After a slow start, the credit window covered 1 s for the remaining 100 s of a flood, and every result waited as long (P7).
- **Cause:** A sink measured its base latency once its own limit had fallen. The sources follow whichever sink is ahead, so the other sink's credit kept the order full, and each probe measured that queue: 630 to 870 ms.
- **Fix:** The limit stays low until the order has drained too, which it does at the latest when both sinks probe. The state occurred in 2 of 2 instrumented runs without this, in one of which the window had been enlarged by hand, and in none of 3 with it.
- **Test:** `CreditWindowTest.aQueueFromTheOtherSinksCreditDoesNotCountAsBaseLatency`.
- **Cost:** One sink can offer a quarter of its window until the other's next probe, for up to about 10 s.
