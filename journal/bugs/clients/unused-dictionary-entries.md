# Unused dictionary entries were stored without a charge

- **Found by:** a model's reading of the journal, and shown by an independent model tester (review of the data path).
- **Symptom:** A gRPC producer sent a dictionary of 500 stream names with each request, and used one. A sink stored 404 MiB of results at a backlog of 13 of 32 MiB.
- **Cause:** The backlog charges the text of the rows, and the sink stores the producer's packed columns.
- **Fix:** A source packs the columns other than the features again if they exceed their charge by over 64 bytes. Smaller unused entries remain, and need not be UTF-8: the Java and Python clients decode only entries with rows, and the Python client read 400,000 results with invalid unused entries.
- **Test:** `PackedRequestTest.dropsUnusedEntriesThatExceedTheCharge`.
- **Cost:** One comparison of sizes per packed request.
