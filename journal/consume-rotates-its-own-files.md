# consume rotates its own files

**Problem.** `consume --output` let other programs rotate its file at any time. To continue without a gap or a repeat, it searched the directory for the other program's copy by name and leading bytes,
waited for gzip, took rows back from a renamed file, and kept every row while a copy existed. That took 900 lines, and each of four passes of fixes found another wrong guess: a copy in another directory,
and the redirected output of another subscription, which it took for its archive and so lost rows. A copy and an unrelated file with the same rows are the same bytes, so no search can be right.

| Option | Outcome |
| --- | --- |
| Keep the search, and add rules for names | Another guess |
| Reopen the file at SIGHUP, as logrotate expects of daemons | Exact for a rename whose signal arrives. A kill between the two needs the search again, and `copytruncate` loses rows by design |
| **Rotate inside `consume`, and refuse every other change** | Chosen. Only a file that is closed and committed gets a visible name |

**The rule.** A rotation syncs the hidden file, commits, records in the state file that the file is finished, renames it, syncs the directory, and clears the state. The record before the rename is what separates the two meanings of a
missing hidden file: renamed by `consume`, or removed by another program. A finished file that is still hidden is renamed at once at the next start, and not continued, so a rename that a power loss undoes repeats with the same name and bytes.

The hidden file is the `ResultFile` of `--output`, and a rotation is that file's clean exit followed by a move. So both outputs share the comparison after a kill, the checks of inode and size, and the recovery file.

**Rejected: cutting the hidden file back to the position at each start.** It would remove the comparison from the directory. But a commit of the killed run can still be waiting at a sink, and release those rows after they were cut.

**Decisions at the edges**

- *Shortened* means that a committed row or the header is gone. A kill or a power loss also removes uncommitted rows, and those are written again.
- A truncation after a clean exit is refused, unlike a move. `copytruncate` may have made its copy while rows were still being written.
- A move after a clean exit writes no recovery file. That is the documented way to take a file, and each move would replace the rows that an earlier incident had saved.
- A directory whose position has moved back is refused, even if the history token shows that the results are the same. The manual tells the operator to discard rows past the position, so only the operator knows whether they are still there. `--first-offset` says so.
- `--first-offset` above the position commits results unread. So it is limited to the rows that the state has recorded, and their history token must be valid. Below the position it is refused, because nothing retains those results.
- The recovery file has 56 of the ring buffer's 64 MiB. Rows reach the buffer before the fields that describe them, so after a kill its oldest bytes could be newer rows, joined to half an old one.
- The state file keeps format version 2, so states of 0.4.0 open unchanged. The owner is a hash of one line per field, to which a shard's index can add a line.

**A pipe cannot be fixed.** The kernel reports how many bytes the reader has taken, and that it has closed its end. A reader that stores those bytes and exits, and one that crashes first, look the same.
Committing nothing until a later sign would repeat the rows of the first, and would fill the backlog. The error for a closed pipe therefore names the committed offset, which the reader's owner can compare with what was stored.

**Tests.** `ResultDirectoryTest` stops a rotation after each step, `ChangedFileTest` applies each change during a run, in the race with a write, and between runs, and `ConsumeCommandTest` and `ConsumeRestoreTest` kill and restore real processes.

**Checked on a cluster of separate processes.** `strace` killed `consume` 46 times, at each of the first `fdatasync`, `fsync`, `rename`, `pwrite64` and `write` calls on its files, while the finished files were moved away between the runs.
Their 582 rows equalled those of an undisturbed reader. In one run each over a backlog of 3 million results, on 3 cores shared with the cluster, `--output` took 3.4 s in 0.4.0 and 3.5 s now, and a directory with 7 files took 3.8 s.

## Review

On a cluster of separate processes, each output was compared row by row with that of an undisturbed subscription.

| Scenario | Outcome |
| --- | --- |
| 4 SIGKILLs and a SIGTERM each of a file and a directory, with and without a filter, during 53,860 events; finished files moved every 10 ms | Equal |
| A second `consume` on the same file or directory; a second directory on the same subscription | Refused |
| logrotate with `create` and with `copytruncate`, then the saved rows and `--first-offset` | Exit 1, then equal |
| A file system of 600 KiB that fills up four times, and then grows | Exit 1, then equal |
| Files that 0.4.0 left after a clean exit, a move and a kill | Continued, and equal |
| A subscription created again: at an earlier offset, at a later one, with a filter | Continued and equal; refused; refused |
| A restore, with a running, a killed and a finished `consume` | Refused, then equal after the manual's steps, but for the first case below |

Three cases were wrong.

- **A restore after a finished `--output` file was moved.** The next run started a new file at the restored position, with no message, so 3,000 offsets were in two files. The state file had the later commit,
  but only the directory compared it. Both now do so before they start a file.
- **`rm -r` of the directory during a run.** The recovery file could not be created, so the committed rows of the open file were lost, although the open state file still had them. The directory is now created again.
- **A deleted subscription.** 50,500 rows stayed in the hidden file, and the next run only said to name another directory. The error and the manual now name that file. `consume` cannot publish it,
  because a mistyped `--subscription` looks the same.
