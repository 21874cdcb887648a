# `restart-pods` restarted a node while events had one copy

- **Found by:** an independent model tester, by comparing the script with docs/upgrading.md.
- **Symptom:** the next pod was deleted as soon as all were ready. It could hold the only running copy of some events.
- **Cause:** readiness does not include `ecstream_under_replicated_events`.
- **Fix:** before and after each deletion, the script reads that metric in every source's and sink's pod, until it is 0. A failed request counts as not 0.
- **Test:** `deploy/check`, with a stub of kubectl. The `openssl` request was run against local nodes, but not in a pod.
- **Regression:** `openssl` sent no intermediate certificate, so the script waited in vain under a user's own authority. An independent model tester found that, and ran the options that fix it.
- **Cost:** the script needs the permission for `kubectl exec`, and `openssl` in the image.
