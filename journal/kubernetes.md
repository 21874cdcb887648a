# The image, the Helm chart and the Grafana dashboard

**Problem.** The release had a systemd unit and two lines of probe settings. A user of Kubernetes had to work out zones, formatting, certificates and restarts, and each of these can lose data if it is done the usual way.

## Decisions

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Workloads | One StatefulSet per controller, source and sink | One per role. `cluster.yaml` declares each node's zone, but a spread constraint puts pod N in any zone, so both copies of an event could share one. Its pods would also share their keys |
| Processors | One StatefulSet per group, which has one zone | One per processor: 400 sets for the main job. The price is that a pod has the keys of its group |
| Who writes `cluster.yaml` | The chart. `cluster certificates` then checks its layout | `cluster init`, which needs every pod's host name as an option |
| The first start | `mode=format` runs jobs, and no node | An init container or a hook. Both run again on an empty volume, which `cluster format` exists to prevent. A release that is left in this mode cannot serve, so the step cannot be repeated by accident |
| Updates | `OnDelete`, and `restart-pods` | `RollingUpdate`, which is per set, and would restart all controllers, sources and sinks at once. Disruption budgets do not limit it |
| The budget of stateful nodes | One for all three roles, with `minAvailable` | One per role: P8 covers one failure |
| Prometheus's targets | A file of host names in the ConfigMap | Pod discovery, which dials IP addresses that no certificate names |
| The job | Copied as text | As values, which Helm would print with another precision, and so another fingerprint |

## Method

No image registry was reachable, and no container runtime for a kubelet was available. So the base image was Debian 12 from debootstrap with Temurin 25, built with buildah 1.28.
`experiments/kubernetes/run` starts etcd, and the API server and controller manager of Kubernetes 1.34, with the `restricted` pod security level, and uses Helm 4.2.
`run_pods.py` starts each pod that the controllers create with runc, from the pod's own spec, and reports its probes. The machine was shared and overloaded, so the run gives no timings.

One complete run passed, with 3 controllers, 3 sources, 2 sinks and two groups of 1+1:

| Step | Outcome |
| --- | --- |
| The reference topology with a connector | The API server accepts its 29 objects under strict validation |
| Format, certificates, start | All 12 nodes run with TLS, as user 10001 on a read-only root file system |
| Two evictions | The disruption budget refuses the second |
| The CronJob's backup at 20,000 events, 5,000 more events, a restore to new volumes | `produce` continues at row 20,000 |
| `restart-pods` while `produce` runs | `replay` agrees with all 60,000 results |
| Two imports and two exports, with a Kafka broker | They become ready, and transfer 1,000 new events and their results |
| The dashboard's queries in Prometheus | Each returns series |

## What the run found

- `mode=format` first created the claims of all nodes. With storage that binds at first use, `helm --wait` then waits for the unused ones. That mode now creates only the controllers'.
- `helm --wait` does not wait for the pods of an `OnDelete` set, so the guide waits with `cluster status --wait`.

## Not run

Scheduling, and so the zone selectors and spread constraints; real volumes and DNS; the default base image; Grafana itself; a join, and `kafkaSecret`; Helm 4's default `--wait`, since the run uses `--wait=legacy`.
The chart cannot add sources or sinks yet: `cluster resize` writes to the directory of `cluster.yaml`, which is read-only in a pod.
