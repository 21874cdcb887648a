# Limited users of `produce` could fence each other

- **Found by:** an independent model tester, by reading.
- **Symptom:** `produce` refused every limited certificate without the prefix `csv-`. With it, a client could open any other's producer id, and overwrite the records of its inputs.
- **Cause:** the prefix of the derived ids was a constant.
- **Fix:** the ids are under the certificate's own prefix, such as `kiel/csv-`. A certificate that permits `csv-` keeps its ids, so stored inputs are still recognized, and its holders stay exposed to each other until it is replaced.
- **Rejected:** taking the first of several prefixes. A renewal with one more prefix could change the ids, and every file would be sent again. `produce` refuses that case.
- **Test:** `LimitedCertificateTest`, `ProducerIdPrefixTest`.
- **Cost:** `produce` does not detect an overlap with the inputs of another prefix. If its index has such an input, it exits 1, because it may not read that id.
- **Open:** without that index, it repeats the file, as an independent model tester showed. A limited client may not read other ids, so only the full client could look for them.
- **Failed attempt:** the full client listed the producer ids, and took those that end in its own derived id as candidates. `LimitedCertificateTest.theFullClientDoesNotRepeatAFileThatALimitedOneHasSent` then failed with `PERMISSION_DENIED`: `ListProducers` requires an administrator's certificate.
  A limited client writes only under its prefix, and the full client reads ids only by name, so it cannot learn that prefix with the present permissions.
- **Not tried:** permitting `client.key` to list the ids, which changes what the nodes authorize. Two limited clients would still repeat each other's files. Certificates with the prefix `csv-` share their inputs.
