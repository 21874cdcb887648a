# `cluster resize` without options dropped the rest of an interrupted request

- **Found by:** an independent model tester (resizing).
- **Symptom:** It exited 0 and kept the source that was to be replaced, or reported 9 processors with 3 running.
- **Cause:** Steps that had not begun were recorded nowhere.
- **Fix:** A valid request is saved in `resize.json` before its first change, and a run without options repeats it.
- **Test:** `MemberResizeTest.completesTheInterruptedReplacementOfAPairThatIsDown`.
- **Cost:** None.
