# `produce` exited 1 if its pipe ended during an outage

- **Found by:** an independent model tester.
- **Symptom:** Every row was acknowledged, and the pipe ended while the sources were paused for 40 s. `produce` exited 1. Commit 205fe471 exited 0.
- **Cause:** `Producer.close` asks whether a restore has discarded acknowledged events, and `produce` gave it the default timeout of 30 s.
- **Fix:** It waits for that answer as long as for an acknowledgement.
- **Test:** `ProduceOutageTest`.
- **Cost:** `produce` exits only after the outage.
