# A removal waits while only one host of the witnesses remains

- **Found by** reading the journal; an independent model tester (controller history) reproduced it in the simulation. Open.
- **Cause:** a witness list ends only once two of its hosts have confirmed a later one. Otherwise the missing host could return, and admit a short log by the old list.
- **Failed attempt:** end a list once all its witnesses outside one host have confirmed a later one. In the simulation, host B was cut off, a source was added, and all three controllers applied that change.
  One controller then stopped, the others committed 340 events and lost their disks, and only B returned. Its witnesses admitted the short log by the old list, and a second history of 251 entries was released.
  The present rule acknowledges nothing while that controller is down, and loses nothing.
- **A fix would need** each controller to store the later list outside its Raft log and to report it at its admission, and a proof for each admission rule. Knowing it in memory is not enough:
  the short log above had the change, but a starting controller has not applied it. This was not built.
- **Remedy:** start one of the lost nodes with an empty `data_directory`, after `cluster replace-host` if its host name changes.
- **Test:** `LostHostRemovalTest.removesTheLostSourceWhileItIsDown`, an expected failure. The other test of that class shows the remedy.
- **Not a bug:** a leaving pair also waits for its subscriptions, because its results must be retained until they are consumed.
