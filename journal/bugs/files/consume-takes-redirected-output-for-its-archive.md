# `consume` takes a redirected output for its archive

> Superseded by [consume rotates its own files](../../consume-rotates-its-own-files.md).

- **Found by:** an independent model tester (Kafka connectors and `consume`), as the remainder of [another fix](consume-takes-another-output-for-its-archive.md).
- **Symptom:** Two subscriptions ran `consume --output out` and `consume > out-b`. `out` was copied to `out.1`, got 500 further rows and was truncated, as by `copytruncate`.
  Neither `out.1` nor the new file had those rows, and no error showed. They were still in `out-b`. The same happened with `consume --output out-b` if `out-b` was a symbolic link.
- **Cause:** `ArchiveFinder` selects the longest file whose name starts with the output's and which has the same first rows. It recognizes another output only by its state file, and a redirection has none. That of a link is beside its target.
- **No fix of the redirection:** `out.1` and `out-b` have the same names and bytes as an earlier and a later copy of `out`, of which the longer is the archive. These options were rejected without a trial:
  - Selecting the shortest or refusing two candidates would repeat rows or stop `consume` wherever an earlier copy remains.
  - Accepting only logrotate's suffixes would refuse documented archives such as `out.bak`, and still accept `out-2`.
  - A state file or a lock for standard output would miss `consume | tee out-b`, and a lock would end with its process.
- **Fix of the link:** `ArchiveFinder` looks for the state file beside a link's target.
- **Workaround:** Give the other file a name that does not start with the first's.
- **Tests:** `RotationRecoveryTest.ignoresTheRedirectedOutputOfAnotherSubscription` is an expected failure. `ignoresAnotherOutputThatIsASymbolicLink` shows the fix.
