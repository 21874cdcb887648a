# demo exited with 0 although events were missing

- **Found by:** a model developer, in a [release check](../../releases.md) on starved cores.
- **Symptom:** The summary listed 160,114 refused or missing events, and the exit code was 0.
- **Cause:** `demo` failed only on violations, as `bench` does, for which an overload is a valid measurement.
- **Fix:** After its summary, `demo` fails if that count is not 0, and keeps the logs.
- **Test:** `DemoCommandTest.failsIfAnEventWasRefusedOrIsMissing`. The test of the whole command requires the exit code that its summary implies.
- **Failed attempts and cost:** None.
