# `produce --skip-committed` skipped by the count of another file

- **Found by** an independent model tester of edge cases.
- **Symptom.** 700 of 1,200 events were never sent, with exit code 0.
- **Cause.** Of several matching producer ids, the one of the path was taken.
- **Fix.** Several matching ids are refused and listed. So is a match of the path alone, unless a leading row has the recorded stream and id.
- **Tests.** `InputIdentityTest.skipsByNoCount*`.
- **Cost.** Those cases need `--producer-id`.
