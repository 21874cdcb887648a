# A processor at a removed member's address was ignored

- **Found by:** an independent model tester (resizing).
- **Symptom:** Sources and sinks rejected a valid file with "used twice", and the output stopped with the old processors.
- **Cause:** They validated the new processors beside the members of the file from their own start.
- **Fix:** They validate them beside the members of the new file.
- **Test:** `ProcessorListWatcherTest`.
- **Cost:** None.
