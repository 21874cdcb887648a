# Four forms of a header were misread

- **Found by:** an independent model tester (files).
- **Symptom:** A no-break space or NumPy's `# ` replaced the ids by row indexes. A repeated quoted header after a byte-order mark, and a line break in a name, were refused for a wrong cause.
- **Cause:** Names kept these characters, and the header was searched line by line.
- **Fix:** Name matching ignores no-break spaces and byte-order marks. `# ` is dropped before a default name only, since `# stops` can be a feature. `HeaderCandidates` offers both readings of an open quote: part of a name, or part of a title.
- **Test:** `SavedFormsTest.readsAHeaderAndItsRepetition` and `findsTheHeaderAfterAPrefix`.
- **Cost:** A job that has `# event_id` or `# label` as a feature needs that feature removed.
