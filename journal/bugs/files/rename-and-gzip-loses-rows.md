# `consume` lost rows when its output was renamed and compressed

> Superseded by [consume rotates its own files](../../consume-rotates-its-own-files.md).

- **Found by** an independent model tester of the file commands.
- **Symptom.** With logrotate's `compress` and 50 ms per write, 830 to 1,885 of 40,000 committed rows were in no file, with exit code 0.
  A rename while `consume` opened the file ended it with "no such file or directory".
- **Cause.** The path was checked only before a write. A write after the rename, and after gzip's last read, was committed, and
  gzip then deleted the only file that had it.
- **Fix.** A write counts only if the path names the file after it too. Otherwise it is cut from the renamed file and not committed. gzip may have read
  it meanwhile, so the recovery waits for a started compression and continues after the last row of its file. That also applies after a kill.
  The file is opened between two `stat` calls of its path, and opened again if they differ.
- **Rejected.** Cutting the write alone repeats the rows that gzip has read. A write lease would block the rotation during a write, but
  is unavailable while any reader has the file open.
- **Remaining.** A reader that is no archive in the directory, such as an upload, can see the write in the instant before it is cut. It then gets those rows twice.
- **Tests.** `RotationRaceTest`.
- **Cost.** One more `stat` per write. After a race, output waits for the compression. The state file has format 2; format 1 is read.
