# Python clients aborted in forked workers

- **Found by:** an independent model tester (clients).
- **Symptom:** With a client open in the parent, workers died of SIGABRT or blamed the cluster.
- **Cause:** gRPC does not support a fork while threads are in its calls.
- **Fix:** Clients in such a process fail at once, and name `spawn` and `forkserver`. `close` waits for the watcher thread, so a fork may follow it.
- **Test:** `test_process_environment.py`, which also shows that the environment's HTTP proxy is ignored.
- **Cost:** None.
