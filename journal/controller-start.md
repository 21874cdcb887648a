# Starting a controller with fewer witnesses

## Problem

In 0.2.0 a controller that started while another was unreachable needed a report from every source and
sink. With controller-2 and source-1 killed, a restarted controller-1 was still out of the quorum after
25 s, and its log named only controller-2. On five hosts, one lost host is enough for that. Reports
were entry counts, and the operator had to erase the third controller before it returned.

## Options

Controllers A and C can commit an entry that only source S receives. If C and S then fail and A is
restored from a copy, no reachable node knows of the entry. So no rule at start-up alone can omit S
safely: either a rollback is detected, or a commit is spread before it has an effect.

| Option | Outcome |
| --- | --- |
| A majority of the witnesses, with no other change | Loses an acknowledged event in the case above |
| Trust a disk whose inode and change time are unchanged | A block-level snapshot restores both |
| Wait for all three controllers, and declare one out of sync on a timeout | Every commit waits for the slowest disk, and every follower failure pauses commits |
| Witnesses buffer entries and confirm them to each other | One hop less, but each witness needs a buffer that can be rolled back |
| **Controllers announce a commit, and send it once a second witness has reported it** (chosen) | Two more one-way messages per commit, and no sync |

Only the last was built. The second witness is on another host, so the witnesses of one host may all be
missing. An entry that all three controllers have announced needs no second witness, which lets a
single source or sink follow the metadata. That path relies on the other controller's log, so a
witness may be omitted only if that controller is already admitted.

## Terms, and a controller that returns

Hashes do not make the return of C safe. C may hold a term that it won with a vote that A has lost, and
its log then wins an election over newer commits. So a start through witnesses raises the term first.

- **Failed:** the term was the wall clock in milliseconds, or the reported term plus 1,000. Restarts
  less than a second apart moved it ahead of the clock, and
  `AdmissionTest.keepsNewCommitsWhenAControllerReturnsWithUnannouncedOnes` lost commits. It is now in
  microseconds. The clock matters only if an earlier raise was lost with the disk.
- **Failed:** Raft cannot truncate entries that C has applied, so C must discard its log. Sampling
  the leader's last request every 10 ms missed the conflict when C's snapshot was ahead of the leader's
  log. Every request is now checked before Ratis handles it.

## Figures

Local cluster, 3 processors, 5,000 events/s, 2% labels, on a 32-core VM with ext4 that other builds held
at a load average of 50 to 76. In the case above, controller-1 was healthy 7.6 and 4.8 s after its process
started; the start rule took 0.55 s of the first. The cost of the announcement was not resolved: with
both versions running at once, the median acknowledgement took 37.7 ms in 0.2.0 and 43.2 ms with it, and
17 to 38 ms and 16 to 44 ms over all runs without a slow leader. It has not been measured on an idle
machine.

## Remaining limit

If one host is lost and a second host with a controller and a witness reboots, witnesses of two hosts
are missing, and the lost controller must be replaced. Reports that are synced to disk would remove
this limit, at the cost of a sync per commit.
