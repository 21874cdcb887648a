# A sparse copy lost the reserved space of the controllers' logs

- **Found by:** an independent model tester (operator's tools), as a lead.
- **Symptom:** After a restore with `cp --sparse=always`, `log-0` occupied 80 KiB instead of 1 MiB. On a full disk, about 200 KiB of metadata then stopped every controller, so no subscriber could release a result.
- **Cause:** The [reservation](controllers-wait-on-shared-full-disk.md) took the size of a file for its allocation.
- **Fix:** At its start, a controller writes every block of zeros in both files again. Blocks with content are not written, so a crash cannot tear them.
- **Test:** `LogFilesTest.writesExactlyTheBlocksThatASparseCopyOmits`.
- **Cost:** One more read of both files per start, and the write of their zeros.
- **The same mistake:** Sources and sinks could not write their history marks on that disk. They now allocate their history segments in the same way (`SparseFilesTest`).
  Sparse segments of payload and results only make a full disk refuse events sooner.
