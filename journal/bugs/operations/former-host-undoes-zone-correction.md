# A file with earlier host names undid the correction of a zone

- **Found by:** an independent model tester.
- **Symptom:** A zone was corrected, and the hosts then got other names. A node that started with the file from before both took its wrong zone again, so both copies of an event could be in one zone.
- **Cause:** A member that starts on another host takes its zone from its file. The log knew only the current host, so an earlier name of the same machine counted as a move.
- **Fix:** From cluster version 7 on, the log keeps the hosts that each member has left. An outdated file can name only such a host, and there the member starts only with its recorded zone. A new host is unaffected, so `replace-host` and a restore on new machines work as before.
- **Tests:** `MemberChangesTest.anOutdatedFileWithOtherHostNamesChangesNoZone` and `aMemberReturnsToAFormerHostWithItsRecordedZone`, and `ZoneCommandsTest.aNodeExitsWithAFileFromBeforeACorrectionAndAChangeOfItsHostName` on real nodes.
  The first replaces an expected failure that had neither a correction nor hosts that the log had ever had. Its input was that of a real move of every host. The new one replays the reported steps, for one renamed host and for all, and also requires the refusal.
- **Cost:** A return to an earlier host in another zone needs `cluster resize --record-zones` first. The log holds up to 32 hosts per member; a full list stands for every host.
- **Rejected:** Requiring that command for every move to another zone. A restore on hosts that group the nodes differently could then start no sink to take the command.
- **Limits, from the code:** Hosts that a member left before version 7 are unknown. If a corrected member really moves into the zone with which it was wrongly labelled, the outdated file agrees with the log, and still starts it on its old machine (`anOutdatedFileStartsNoMemberThatHasMovedIntoItsWrongZone`, an expected failure). Refusing that needs a request that confirms a host, which `--record-zones` does not.
- **Regression, found by an independent model tester:** At an intended return to a former host, the node advised `--record-zones` with its file. That command refuses a file that has a member on another than its recorded host, so the advice failed. The message now names the host and the zone that the file must have (`aMemberReturnsToAFormerHostWithItsRecordedZone`).
