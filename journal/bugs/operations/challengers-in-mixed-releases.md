# Challengers could be used while nodes of 205fe471 ran

- **Found by:** reading the changes after 205fe471, and by an independent model tester.
- **Symptom:** After `model promote` during a rolling upgrade, old sources trained with the replaced job and results were wrong. An old sink exited.
- **Cause:** A job's challengers and the change kind of a promotion were new in the log, but had no cluster version of their own.
- **Fix:** Cluster version 6. Below it, a job update with challengers is refused, so nothing can be promoted.
- **Test:** `UnfinalizedClusterTest.refusesAJobWithChallengers`.
