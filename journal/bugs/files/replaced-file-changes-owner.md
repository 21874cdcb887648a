# A replaced model file changed its owner

- **Found by:** an independent model tester (review of the file commands).
- **Symptom:** After `run --model` as root, another user's file of mode 0600 belonged to root, and `model.json.tmp` beside it was gone. `cluster.yaml` is written by the same code.
- **Cause:** The replacement copied the mode but not the owner, and used a name that users also choose.
- **Fix:** It copies the group and the owner as far as the writer may, and uses `.NAME.ecstream-tmp`. A model file under `/dev/shm` is now replaced too, instead of rewritten.
- **Test:** `RunCommandTest.keepsTheOwnerAndTheSiblingsOfTheModelFile`.
- **Cost:** None.
