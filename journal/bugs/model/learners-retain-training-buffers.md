# Job updates and challengers of a wide hashed job exhausted the sinks' heap

- **Found by:** two independent model testers, one with job updates and one with challengers.
- **Symptom:** With 24 hashed columns and their crosses, both sinks exited with `OutOfMemoryError` after nine job updates.
- **Cause:** Each learner had its own gradient buffers on each thread, of about 50 MiB, and a node keeps 16 learners.
- **Fix:** All learners of a thread share one `SparseGradient`. The challengers have one thread; they used any of the disk's threads, each of which then kept its buffers.
- **Test:** `SparseGradientTest`, `ProcessEnvironmentTest.trainsTheChallengersOnOneThread`.
- **Failed attempt:** a test that compared allocated bytes. They depend on whether the vector code is compiled yet.
- **Later:** the [memory account](../../memory-account.md) counts these buffers.
