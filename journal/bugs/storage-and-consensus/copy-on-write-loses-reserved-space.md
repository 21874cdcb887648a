# A file system that copies on write had no reserved space

- **Symptom:** On a full btrfs, or a full XFS after `cp -a`, the controllers could not overwrite their reserved log files.
- **Cause:** Each write needs a new block: on btrfs and ZFS always, and on XFS while a copy shares the block.
- **Fix:** On XFS, a starting node calls `fallocate` with `FALLOC_FL_UNSHARE_RANGE` on its reserved files. On an image of 400 MB, `filefrag` showed one shared extent after `cp -a`, and none after the restart.
  A node that cannot do so, or runs on a file system that always copies, logs that it has no reserve.
- **Rejected:** Writing the files again could tear synced blocks. `chattr +C` affects only empty files, and a snapshot undoes it. A refusal to start would stop clusters that work while their disks have space, and that lose nothing on a full one.
- **Test:** `CopyOnWriteCheckTest`. It mounts no file system, so the unsharing was checked only on that image.
