# The defaults are the reference topology of docs/reference/production.md. Set the four empty values.

# The image that deploy/Containerfile builds, with its tag.
image: ""
# A name that no other cluster has, such as a UUID. It never changes.
clusterId: ""
# The text of the first job: --set-file job=job.yaml. It never changes; use 'ecstream job update'.
job: ""
# Each zone's value of the node label topology.kubernetes.io/zone.
zones: {a: "", b: "", c: ""}

# run: the nodes run.
# format, restore: no node runs, and jobs prepare the empty volumes of a new or a restored cluster.
mode: run

imagePullSecrets: []
clusterDomain: cluster.local

# These three are copied to cluster.yaml; see docs/reference/configuration.md.
code: {data_pieces: 8, parity_pieces: 2}
subscriptions: [default]
settings: {backlog.max_bytes: 32GiB}

# Each role also takes nodeSelector and tolerations. The resources set no CPU limit, because a
# throttled node stalls for tens of milliseconds.
controller:
  nodes:
    - {id: controller-0, zone: a}
    - {id: controller-1, zone: b}
    - {id: controller-2, zone: c}
  resources:
    requests: {cpu: 2, memory: 2Gi}
    limits: {memory: 2Gi}
  storage: {size: 10Gi, className: ""}

source:
  nodes:
    - {id: source-0, zone: a}
    - {id: source-1, zone: b}
    - {id: source-2, zone: c}
  resources:
    requests: {cpu: 6, memory: 12Gi}
    limits: {memory: 12Gi}
  storage: {size: 100Gi, className: ""}

sink:
  # Consecutive sinks form a pair.
  nodes:
    - {id: sink-0, zone: a}
    - {id: sink-1, zone: b}
  resources:
    requests: {cpu: 6, memory: 12Gi}
    limits: {memory: 12Gi}
  storage: {size: 100Gi, className: ""}

processor:
  # The zone of each group. Member N of group G has the id processor-G-N.
  groups: [a, b, c]
  resources:
    requests: {cpu: 500m, memory: 512Mi}
    limits: {memory: 512Mi}

# The pod for commands, the backups, and the jobs of the other modes.
admin:
  resources:
    requests: {cpu: 100m, memory: 1Gi}
    limits: {memory: 1Gi}

backup:
  # An existing claim that every zone can mount, such as a network file system. User 10001 must be
  # able to write to its root. Empty: no backups.
  claimName: ""
  schedule: "0 * * * *"
  # A backup that has not finished by then fails.
  timeoutSeconds: 7200
  # A format of date(1), in UTC. A backup replaces the one of the same name, so this keeps a week.
  fileName: "%a-%H.backup"
  # With mode=restore: the name of the backup to restore.
  restoreFileName: ""

# The Kafka commands, by name. For example:
#   events:
#     args: [import, --bootstrap-server, "kafka:9092", --topic, events]
#     # Optional: a secret whose files are mounted in /etc/kafka. Its client.properties is the --kafka-config.
#     kafkaSecret: kafka-client
connectors: {}

# An entry of connectors can override each of these.
connectorDefaults:
  # Required with connectors. Kubernetes restarts them as soon as it changes, so change it only after
  # the nodes' upgrade is finalized.
  image: ""
  replicas: 3
  resources:
    requests: {cpu: 4, memory: 8Gi}
    limits: {memory: 8Gi}
