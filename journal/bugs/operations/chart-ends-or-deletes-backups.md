# The Helm chart could end or delete the backups

- **Found by** an independent model tester, by comparing the chart with the documentation of Kubernetes. None of these was run against an API server.

| Symptom | Cause | Fix |
| --- | --- | --- |
| The documented restore deletes the claim of the backups | It selected claims by a label that users give to their own | It deletes the chart's claims by name |
| One pending pod skips all later backups, and no job fails | `concurrencyPolicy: Forbid`, and no deadline | `Allow`, `activeDeadlineSeconds`, and an alert on the age of the last success. A deadline alone leaves a pod that cannot terminate |
| `helm upgrade` upgrades the connectors before the nodes, and runs two releases of a join | One `image`, and a rolling update | `connectorDefaults.image`, and `Recreate` for joins |
| `restart-pods` exits after its first deletion with kubectl 1.28 to 1.30 | `wait --for create` | It polls |
| Every backup fails on a shared volume that belongs to root | Most drivers ignore `fsGroup` there | The installation takes a backup, and names the owner |
| A renewal of the authority refuses connections for a minute | Mounted secrets change at different times | The procedure waits for every pod |

- **Test:** `deploy/check` covers the first four on the rendered chart, with a stub of kubectl.
- **Cost:** values with connectors need the new key. A change of a join stops all its pods at once. Up to two scheduled backups can overlap.
