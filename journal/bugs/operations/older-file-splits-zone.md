# An outdated `cluster.yaml` split a zone, and reordered sinks passed the rule for pairs

- **Found by:** an independent model tester.
- **Symptom:** After a renaming and a resize, a sink started with its older file. One zone then had two names, events got both copies there while every metric was 0, and the zone's loss lost them. Separately, a file with two sinks swapped passed the rule that a pair spans two zones, and the loss of a zone stopped the output.
- **Cause:** Any start overwrote the zones of the members that its file listed. The rules were checked only against the file, whose order does not change the log's pairs.
- **Fix:** From cluster version 6 on, a file changes the zones of all members or of none (`ZoneLabels`). The log keeps each label that it has replaced, so an older file is recognized. New zones are checked against the log's pairs, and a refused start is recorded in the session, from which the node reads its reason to exit.
  The same mistake was in two more places: a node that started on another host took its zone from any file, and `cluster resize` added nodes under names that the log did not have. `cluster status` now checks the log's pairs, for clusters that have recorded such a layout.
- **Test:** four cases of `MemberChangesTest`, and `MemberPlanTest.addsNoNodeWhileTheZonesOfTheFileAreNotTheRecordedOnes`.
- **Cost:** To undo a change of zones, they need new names.
- **Not chosen:** a command that changes zones. It would break the documented procedure. Without it, a complete and valid file that no node has started with yet counts as new, however old it is. Such a file cannot give one zone two names unless its own labels are wrong.
  Requiring only that the file lists every member was not enough: an older file could still undo the correction of a wrong label.
