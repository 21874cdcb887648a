# A member behind a slow link copied the whole backlog

- **Found by:** an independent model tester, in a sink's log. The simulation repeats it.
- **Symptom:** The sink became a third holder of every retained record, which loaded its link further. It then counted as a copy, so no other node replaced a holder that was lost later. A source behind such a link copied the unconsumed results.
- **Cause:** A node took 1.25 s without a report or message of a peer for that peer's failure. Its own link causes the same gap. `HolderReplacer`, `ResultCopyPolicy` and `TablePlacement` all used that verdict.
- **Fix:** Each `CopyReport` lists the members that its sender cannot confirm. A silent peer still counts as a copy unless there is a recent report of a third member, and all such reports list it (`CopyReports.countsAsCopy`). This needs cluster version 7.
- **Test:** `SlowReceiverTest`. Six of its ten cases failed without the fix. No test covers the placement of tables behind a slow link.
- **On real processes:** With the processors paused, and 24 or 100 kbit/s from the other members to one sink for 25 s, that sink proposed itself as a holder 5 and 4 times at commit 205fe471, and never with the fix.
- **Cost:** A replacement starts up to 200 ms later. A node that gets no report of any third member replaces no silent one, as when two of four members are down and the third is cut off from the controllers.
- **Not chosen:** measuring a silence only at the arrival of some report. On a link that drops most of one peer's reports, those of the others would still convict it.
