# A node without controllers stored the whole stream

- **Found by:** an independent model tester (client histories).
- **Symptom:** A source or sink that was cut off from the controllers only grew to 293 MiB under a bound of 64 MiB.
- **Cause:** It accepted copies and shipped results without its replica, but released them only through it.
- **Fix:** Without controllers, a holder accepts unordered records only within the free backlog, and at most 256 MiB. A sink ignores shipments beyond its order. A holder also supplies records whose commit it has not seen.
- **Test:** `NodeBoundsTest.aNodeWithoutControllersStoresNoMoreThanTheBacklogBound`.
- **Cost:** None.
