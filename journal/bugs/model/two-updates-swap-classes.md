# Two job updates in a row swapped the label's classes

- **Found by:** an independent model tester (review of the file commands), as a lead.
- **Symptom:** After an update to another label column or other label values, a second update could reverse the first classes. Running producers then sent the opposite labels of new ones.
- **Cause:** An update was compared only with the latest job.
- **Fix:** An update that changes the label column or its values is compared with every job that changed the columns; those are never evicted. Other updates are not, so a swap that an earlier release accepted blocks none of them.
- **Test:** `ChangeNotesTest.convertsTheLabelValuesOfEachJobAndRefusesToSwapThem`.
- **Cost:** Such an update decodes up to 4 MiB of jobs.
