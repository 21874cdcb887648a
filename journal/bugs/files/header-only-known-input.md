# `produce` accepted a known input that had only a header

- **Found by** an independent model tester of the file commands.
- **Symptom.** Exit code 0, although it had fewer events than were committed.
- **Cause.** An input without events was not looked up.
- **Fix.** It is compared with the id of its path, or with `--producer-id`.
- **Tests.** `InputIdentityTest.refusesAKnownInputThatHasOnlyAHeader`.
- **Cost.** None.
