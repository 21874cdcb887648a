# Producers ignored a moved source, and the sources of a restored cluster

- **Found by:** reading the fix of the [same mistake in subscribers](subscriber-keeps-pairs-of-discarded-history.md).
- **Symptom:** After `cluster replace-host` for one source, running Java and Python producers stalled when the other was killed. They also never used a source whose removal a restore had undone.
- **Cause:** `NodeDirectory` ignored a list unless its epoch was higher. A move keeps the epoch, and a restore lowers it. A configured address also stood for every address of its node.
- **Fix:** Such a list adds its nodes until its sender's next list or a higher epoch. It removes none, since its sender may only lag. A configured address stands only for the one that its node lists for itself. Admin clients use the same class.
- **Tests:** `NodeDirectoryTest`, `test_resize.py`. Their cases with a lagging list expected that it adds no node.
- **Cost:** A client retries a former address until a higher epoch, and it counts in the modulus of `preferredSourceIndex`.
