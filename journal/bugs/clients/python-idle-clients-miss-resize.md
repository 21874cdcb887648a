# Idle Python clients missed a resize

- **Found by:** an independent model tester (resizing).
- **Symptom:** A producer hung after two replacements of the sources, and a subscriber after a replacement of the pair between two polls.
- **Cause:** They read the lists of nodes only within `send` and `poll`.
- **Fix:** A thread polls an idle producer. A subscriber has the admin client's watcher, and asks its sinks once no known sink is reachable.
- **Test:** `test_resize.py`.
- **Cost:** One more thread per client. A subscriber has one more connection to each sink, with two calls per second.
