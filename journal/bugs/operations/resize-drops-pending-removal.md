# A resize of another role dropped a pending removal

- **Found by:** an independent model tester (operator's tools), as a lead.
- **Symptom:** `--remove source-0 --sources 2` was interrupted while source-2 joined. After `--processors 6`, `cluster resize DIR` exited 0 with three sources.
- **Cause:** Any request with options replaced all saved steps.
- **Fix:** It replaces only those of the roles that it names. A request for processors alone, which needs no quorum, leaves the others saved and says so.
- **Test:** `PendingResizeTest.keepsAPendingRemovalThroughRequestsForOtherRoles`.
- **Cost:** A request for sources also completes a pending removal of sinks, and the reverse.
