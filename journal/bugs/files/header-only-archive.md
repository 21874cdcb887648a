# An archive without rows counted as a copy of the output

> Superseded by [consume rotates its own files](../../consume-rotates-its-own-files.md).

- **Found by:** an independent model tester (review of the file commands), as a lead.
- **Symptom:** After a rotation of an idle output, `.FILE.state` kept every later row for as long as that archive existed.
- **Cause:** The header alone matches the start of every output.
- **Fix:** A copy must match beyond the header. No rows are ever restored after a file without rows, so the kept rows had no use.
- **Test:** `RotationRecoveryTest.countsOnlyAFileWithRowsAsACopy`.
- **Cost:** None.
