# A removed node exited with 1 under the current file

- **Found by:** an independent model tester (operator's tools).
- **Symptom:** systemd would have restarted it every second.
- **Cause:** An id that the file lacks was an ordinary error.
- **Fix:** `ecstream node` exits with 3 for such an id.
- **Test:** `MemberResizeTest.completesTheInterruptedReplacementOfAPairThatIsDown`.
- **Cost:** A new node that is started before its host has the new file stays down until it is started again.
