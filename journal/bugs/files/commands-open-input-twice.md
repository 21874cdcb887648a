# A rotation gave `run`, `replay` and `produce` two different files

- **Found by** an independent model tester (review of the file commands).
- **Symptom.** `run` derived its job from one file and scored its successor. `replay --input-epoch FILE=0,1@COUNT` read each part from whichever file had the path.
  If a symbolic link changed while `produce` read the header, it recorded the input under the new target, whose own events it then refused.
- **Cause.** Each pass opened the path, and `produce` resolved it after the header.
- **Fix.** A command opens an `InputSource` once, and each pass reads that descriptor and verifies its first 64 KiB. `produce` resolves the path before and after it opens the file, and repeats that if they differ.
- **Tests.** `RunCommandTest.scoresTheFileOfItsJobAfterARotation`, `ReplayCommandTest.readsEachSegmentFromTheOpenFileAfterARotation`, `InputIdentityTest.recordsThePathOfTheOpenFileAfterItsLinkWasChanged`.
- **Cost.** One more read of 64 KiB. `bench --input` still opens its path twice; it checks the results against the job and rows that it has read, so they stay consistent. It refuses a pipe wherever it needs two passes.
