# shellcheck shell=bash
# Writes the configuration of Kafka and Flink to RUN_DIRECTORY. Sourced by run.sh.

# Arguments: node id (0 is the KRaft controller), role.
write_kafka_config() {
  local listener=PLAINTEXT
  if [[ $2 == controller ]]; then listener=CONTROLLER; fi
  cat >"$RUN_DIRECTORY/kafka$1.properties" <<END
node.id=$1
process.roles=$2
listeners=$listener://127.0.0.1:$((BASE_PORT + $1))
advertised.listeners=$listener://127.0.0.1:$((BASE_PORT + $1))
controller.listener.names=CONTROLLER
controller.quorum.voters=0@127.0.0.1:$BASE_PORT
listener.security.protocol.map=CONTROLLER:PLAINTEXT,PLAINTEXT:PLAINTEXT
log.dirs=$DATA_DIRECTORY/kafka$1
auto.create.topics.enable=false
min.insync.replicas=2
offsets.topic.replication.factor=2
offsets.topic.num.partitions=2
transaction.state.log.replication.factor=2
transaction.state.log.min.isr=2
transaction.state.log.num.partitions=2
add.partitions.to.txn.retry.backoff.ms=2
num.network.threads=12
num.replica.fetchers=64
num.io.threads=32
message.max.bytes=8388608
replica.fetch.max.bytes=8388608
replica.fetch.backoff.ms=20
replica.socket.receive.buffer.bytes=-1
socket.send.buffer.bytes=-1
socket.receive.buffer.bytes=-1
log.segment.bytes=$((SEGMENT_MIB << 20))
log.retention.check.interval.ms=50
log.initial.task.delay.ms=200
log.segment.delete.delay.ms=20
log.index.size.max.bytes=1048576
END
}

write_flink_config() {
  cat >"$RUN_DIRECTORY/config.yaml" <<END
jobmanager.rpc.address: 127.0.0.1
jobmanager.bind-host: 127.0.0.1
jobmanager.rpc.port: $((BASE_PORT + 3))
rest.address: 127.0.0.1
rest.bind-address: 127.0.0.1
rest.port: $REST_PORT
rest.retry.delay: 100 ms
rest.retry.max-attempts: 300
web.refresh-interval: 100 ms
taskmanager.host: 127.0.0.1
taskmanager.bind-host: 127.0.0.1
taskmanager.numberOfTaskSlots: $SOURCE_PARALLELISM
taskmanager.cpu.cores: $SOURCE_PARALLELISM
taskmanager.memory.task.heap.size: 1920m
taskmanager.memory.task.off-heap.size: 512m
taskmanager.memory.framework.heap.size: 128m
taskmanager.memory.framework.off-heap.size: 128m
taskmanager.memory.network.min: 256m
taskmanager.memory.network.max: 256m
taskmanager.memory.managed.size: 0m
taskmanager.memory.jvm-metaspace.size: 256m
taskmanager.memory.jvm-overhead.min: 256m
taskmanager.memory.jvm-overhead.max: 256m
taskmanager.memory.segment-size: 512kb
pipeline.object-reuse: true
pipeline.generic-types: false
execution.buffer-timeout.interval: 2 ms
execution.checkpointing.mode: EXACTLY_ONCE
execution.checkpointing.interval: $CHECKPOINT_INTERVAL_MS ms
execution.checkpointing.storage: $CHECKPOINT_STORAGE
$([[ $CHECKPOINT_STORAGE == jobmanager ]] || echo "execution.checkpointing.dir: file://$DATA_DIRECTORY/checkpoints")
execution.checkpointing.data-inline-threshold: 512kb
state.backend.type: hashmap
heartbeat.interval: 50 ms
heartbeat.timeout: $HEARTBEAT_TIMEOUT_MS ms
heartbeat.rpc-failure-threshold: 1
restart-strategy.type: fixed-delay
restart-strategy.fixed-delay.attempts: 1000
restart-strategy.fixed-delay.delay: 0 ms
slotmanager.requirement-check.delay: 1 ms
cluster.registration.error-delay: 100 ms
cluster.registration.refused-registration-delay: 100 ms
END
}
