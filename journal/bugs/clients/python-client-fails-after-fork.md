# Python clients aborted in forked workers

- **Found by:** an independent model tester (clients).
- **Symptom:** With a client open in the parent, workers died of SIGABRT or blamed the cluster.
- **Cause:** gRPC does not support a fork while threads are in its calls.
- **Fix:** Clients in such a process fail at once, and name `spawn` and `forkserver`. A fork after `close` waits until gRPC's threads have exited.
- **Failed attempts:** Without that wait, 17 of 100 children hung in `grpc_init`, on the lock of gRPC's asynchronous shutdown. With a retained channel that prevents the shutdown, all 200 children died.
  With `GRPC_ENABLE_FORK_SUPPORT=1`, `GRPC_POLL_STRATEGY=poll` and no refusal, all 4 workers exited with code 64.
- **Test:** `test_process_environment.py`, which also shows that the environment's HTTP proxy is ignored.
- **Open:** Such a worker cannot use a client. That is an expected failure in the same file.
- **Cost:** A fork within 5 s of a `close` can wait. Without `/proc`, a child of a process that has used a client is always refused.
