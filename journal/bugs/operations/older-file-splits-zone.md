# An outdated `cluster.yaml` split a zone, and reordered sinks passed the rule for pairs

- **Found by:** an independent model tester.
- **Symptom:** After a renaming and a resize, a sink started with its older file. One zone then had two names, events got both copies there while every metric was 0, and the zone's loss lost them. Separately, a file with two sinks swapped passed the rule that a pair spans two zones, and the loss of a zone stopped the output.
- **Cause:** Any start overwrote the zones of the members that its file listed. The rules were checked only against the file, whose order does not change the log's pairs.
- **Fix:** From cluster version 6 on, a start never changes which members share a zone (`ZoneLabels`). A complete file may rename zones or give the first ones, and a file with another grouping stops its node. Only `cluster resize --record-zones` changes the grouping.
  New zones are checked against the log's pairs. A refused start is recorded in the session, from which the node reads its reason to exit.
  The same mistake was in two more places: a node that started on another host took its zone from any file, and `cluster resize` added nodes under names that the log did not have. `cluster status` now checks the log's pairs, for clusters that have recorded such a layout.
- **Test:** four cases of `MemberChangesTest`, `ZoneCommandsTest.aNodeExitsUntilTheCorrectedZonesOfItsFileAreRecorded`, and `MemberPlanTest.addsNoNodeWhileTheZonesOfTheFileAreNotTheRecordedOnes`.
- **Cost:** After a correction, a node with the earlier file does not start. A complete older file can bring back earlier names, which changes no copy.
- **Failed attempt:** To keep the documented procedure without a command, the log remembered each replaced label, and took a file with one for outdated. That was a guess about age, and a second tester lost events twice with it within 20 minutes:
  a correction back to an earlier name was ignored while all nodes were healthy, and an older file undid a correction from before version 6. A restore with renamed zones and a replaced host did not start either.
- **Second failed attempt:** The first start after a restore recorded any grouping. A third tester lost events with it, because a backup keeps the `cluster.yaml` of its command, which can be outdated. A restored node now follows the same rule as any other.
