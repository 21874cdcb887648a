# `consume` took another output for its archive

> Superseded by [consume rotates its own files](../../consume-rotates-its-own-files.md).

- **Found by:** an independent model tester (Kafka connectors and `consume`).
- **Symptom:** Two subscriptions wrote `out` and `out-b`. `out` was copied, got 500 further rows and was truncated, as by `copytruncate`. Neither the copy nor the new file had those rows, and no error showed.
- **Cause:** `ArchiveFinder` selects the longest file whose name starts with the output's and which has the same first rows. That was `out-b`.
- **Fix:** A file is no copy if its name, or a longer prefix of it than the output's that ends before `.`, `-` or `_`, has a state file of its own. A file of that name that a redirection of standard output writes has no state, and [still counts as a copy](consume-takes-redirected-output-for-its-archive.md).
- **Test:** `RotationRecoveryTest.ignoresTheFilesOfAnotherOutput`.
- **Cost:** If a copy has the name of a former output whose state file remains, `consume` saves the recent rows and exits 1, as without an archive.
