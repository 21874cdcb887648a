# A quiet producer's burst was throttled like a flood

- **Found by:** a trace of `FloodTest`'s expected failures.
- **Symptom:** Beside a flood, a producer whose mean rate was below its share waited up to 1 s for acknowledgements (P7), before the wait in the order.
- **Cause:** `FairQueue` forgot an unused share at once, so a few close requests were paced at a flooding producer's rate. Only a call's sole unanswered request could overdraw the credit.
- **Fix:** An unused share expires with a time constant of 500 ms. A request within it goes first and may overdraw the credit, up to the same bound.
- **Cost:** A flood that joins another starts with about 500 ms of one share, for which the other waits. The change is on the event path: one exponential per poll with due requests.
- **Test:** `FloodTest.burstsOfAQuietProducerDoNotWaitAtTheSource`, and the two cases on unused shares in `RunBuilderTest`.

**Later,** that test failed in 4 of 120 seeds: a burst of four requests exceeded what was left of 500 ms of the share. With a time constant of 1 s it fails in none, and it now runs 40 seeds.
A joining flood's head start doubles with it, so two cases of `RunBuilderTest` wait 2 and 3 s longer for that expiry.
