# Ctrl-C on `consume | gzip` lost committed results

- **Found by** an independent model tester.
- **Symptom:** none of 2,000 results was in the output of that run or the next.
- **Cause:** a row was committed 100 ms after the reader had read it, and `gzip` died with the rows in its buffer.
- **Fix:** on a pipe or a socket, `consume` commits only with `--commit-on-read`. Without it, a run with an end warns, and a run without one is refused, since it would fill the backlog.
  A commit at a clean end was rejected: the reader can still fail after the last byte, as `gzip` does on a full disk.
- **Test:** `ConsumeCommandTest.commitsNothingOnAPipeByDefaultAndNeedsAnEnd`.
- **Cost:** a pipeline that relied on the commits needs the option.
