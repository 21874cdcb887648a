# A removal waits while only one host of the witnesses remains

- **Found by** reading the journal; an independent model tester (controller history) reproduced it in the simulation. Open.
- **Cause:** a witness list ends only once two of its hosts have confirmed a later one. Otherwise the missing host could return, and admit a short log by the old list.
- **A fix would need** the controllers to record and report the later list at their admission. It was not attempted.
- **Remedy:** start one of the lost nodes with an empty `data_directory`, after `cluster replace-host` if its host name changes.
- **Test:** `LostHostRemovalTest.removesTheLostSourceWhileItIsDown`, an expected failure. The other test of that class shows the remedy.
- **Not a bug:** a leaving pair also waits for its subscriptions, because its results must be retained until they are consumed.
