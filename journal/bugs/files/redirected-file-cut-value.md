# `produce - < FILE` sent a partly written line

- **Found by** an independent model tester of the file commands.
- **Symptom.** 71 was committed for 715 while the file was open for writing.
- **Cause.** Standard input always counted as a pipe.
- **Fix.** A regular file behind it is opened as one, at the position of descriptor 0. A deleted or unreadable one is still read as a pipe.
- **Tests.** `ProduceCommandTest.*Redirected*`.
- **Cost.** None.
