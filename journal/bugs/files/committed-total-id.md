# `produce` did not resume a file whose id `Total` an earlier release had committed

- **Found by:** an independent model tester (second review of the file commands).
- **Symptom:** Every run failed with the advice to remove the row. After that, `--skip-committed` skipped an event that was never sent.
- **Cause:** The parser refused that id wherever it was. [The exemption of committed rows](earlier-empty-rows-not-resumed.md) covered only files without ids.
- **Fix:** The parser records the fault, and it is raised only for a row that is to be sent, as for an empty id.
- **Test:** `InputIdentityTest.refusesTheIdTotalOnlyAfterTheCommittedRows`.
- **Cost:** None.
