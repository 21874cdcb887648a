# `produce` joined a file with the one that overwrote it

- **Found by** an independent model tester of the file commands.
- **Symptom.** 41,357 of 120,000 rows came from the next export, with exit code 0.
- **Cause.** The descriptor was read to its end with no check of the content.
- **Fix.** After each read, the first 64 KiB and the 64 KiB before that read must be unchanged. Appending and renaming still work.
- **Tests.** `OverwrittenInputTest`.
- **Cost.** 128 KiB more are read per MiB.
