# A removal waited while only one host of the witnesses remained

- **Found by** reading the journal; an independent model tester (controller history) reproduced it in the simulation.
- **Cause:** a witness list ended only once two of its hosts had confirmed a later one. Only witnesses told a starting controller of that list, so the missing host could otherwise return and admit a short log by the old one.
- **Failed attempt:** end a list once all its witnesses outside one host have confirmed a later one. In the simulation, host B was cut off, a source was added, and all three controllers applied that change.
  One controller then stopped, the others committed 340 events and lost their disks, and only B returned. Its witnesses admitted the short log by the old list, and a second history of 251 entries was released.
- **Fix**
  - A confirmation contains the list. Each controller reports the latest one in its log, applied or not, and the admission uses that of the most up-to-date log. The lists of the witnesses' files then no longer count.
  - If an earlier list is still in force 1 s after a change, a member that has received the confirmation ends it with a second entry.
- **Why it is safe:** the confirmation was released under the old list, so every log that this list could admit has it, and that log demands the later list. An uncommitted confirmation counts too, since its proposer had received the list.
- **Tests:** `LostHostRemovalTest`. `admitsNoShortLogIfOnlyTheRemovedSourceReports` is the run of the failed attempt, for each admission case that can omit a host. The planted bug `ignore-unapplied-confirmation` fails it.
  `WitnessChecker` encoded the old rule; it now exempts a list once the confirmation has passed its check and a member has proposed the second entry.
- **Cost:** a list in each member report, and a controller parses its unapplied entries once per admission. The event path is unchanged.
- **Limit:** with one host of witnesses, every commit needs all three controllers, and so does this change. Like any such commit, the confirmation is applied by the third controller before it is synced there.
- **Not a bug:** a leaving pair also waits for its subscriptions, because its results must be retained until they are consumed.
