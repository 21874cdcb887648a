#!/usr/bin/env bash
# Builds the benchmark, starts Kafka and Flink on 127.0.0.1, runs STEPS, prints JSON lines and stops
# every process that it started. Parameters are environment variables; see README.md.
set -euo pipefail
cd "$(dirname "$0")"
# shellcheck source=bench/peers/flink/write-config.sh
source write-config.sh

set -a
: "${STEPS:=1500000:0.02}"
: "${DATA:=freight}"
: "${MEASURE_SECONDS:=10}"
: "${WARM_UP_RATE:=1500000}"
: "${WARM_UP_SECONDS:=12}"
: "${SEED:=$RANDOM}"
: "${DATA_ROOT:=${TMPDIR:-/tmp}}"
: "${RUN_ROOT:=/dev/shm}"
: "${BASE_PORT:=6731}"
: "${KEEP_LOGS:=0}"
: "${SYNC_EVENTS:=0}"
# journal/flink-peer.md has the measurements behind the remaining defaults.
: "${COMPRESSION:=lz4}"
: "${ZSTD_LEVEL:=-1}"
: "${PRODUCER_BATCH_KIB:=4096}"
: "${PARTITION_COUNT:=8}"
: "${SOURCE_PARALLELISM:=8}"
: "${TASK_MANAGER_COUNT:=2}"
: "${SEGMENT_MIB:=32}"
: "${RETENTION_MIB:=$((SYNC_EVENTS ? 2048 : 4096))}"
: "${LINGER_MS:=20}"
: "${MAX_IN_FLIGHT_REQUESTS:=1}"
: "${CHECKPOINT_INTERVAL_MS:=25}"
: "${CHECKPOINT_STORAGE:=jobmanager}"
: "${TRANSACTION_NAMING:=INCREMENTING}"
: "${HEARTBEAT_TIMEOUT_MS:=1000}"
: "${GC_OPTIONS:=-XX:+UseG1GC -XX:MaxGCPauseMillis=20 -XX:G1HeapRegionSize=16m}"
BOOTSTRAP_SERVERS=127.0.0.1:$((BASE_PORT + 1)),127.0.0.1:$((BASE_PORT + 2))
REST_PORT=$((BASE_PORT + 4))
set +a

exit_with_error() {
  echo "run.sh: $1" >&2
  exit 2
}

[[ $DATA =~ ^(freight|gaussian)$ ]] || exit_with_error "DATA=$DATA: expected freight or gaussian"
[[ $COMPRESSION =~ ^(none|lz4|snappy|zstd)$ ]] ||
  exit_with_error "COMPRESSION=$COMPRESSION: expected none, lz4, snappy or zstd"
[[ $SYNC_EVENTS =~ ^[01]$ ]] || exit_with_error "SYNC_EVENTS=$SYNC_EVENTS: expected 0 or 1"
[[ -z $(ss -Hltn "sport >= :$BASE_PORT and sport <= :$REST_PORT") ]] ||
  exit_with_error "a port in $BASE_PORT-$REST_PORT is in use; change BASE_PORT"

./build.sh

mkdir -p "$RUN_ROOT" "$DATA_ROOT"
RUN_DIRECTORY=$(mktemp -d "$RUN_ROOT/flink-peer-run.XXXXXX")
DATA_DIRECTORY=$(mktemp -d "$DATA_ROOT/flink-peer-data.XXXXXX")
export RUN_DIRECTORY
mkdir "$RUN_DIRECTORY/pids"

stop_processes() {
  local exit_code=$? process_id
  exec 2>/dev/null # Suppresses the shell's job termination messages.
  for process_id in $(jobs -p); do
    # A supervisor is stopped first, so that it cannot replace its TaskManager.
    kill -STOP "$process_id" && pkill -KILL -P "$process_id" || true
    kill -KILL "$process_id" || true
  done
  wait || true
  rm -rf "$DATA_DIRECTORY"
  if [[ $exit_code == 0 && $KEEP_LOGS == 0 ]]; then rm -rf "$RUN_DIRECTORY"; fi
}
trap stop_processes EXIT
trap 'exit 130' INT TERM

read -ra gc_options <<<"$GC_OPTIONS"
java_command=("${JAVA_HOME:+$JAVA_HOME/bin/}java" -Djava.net.preferIPv4Stack=true -XX:-UsePerfData
  "${gc_options[@]}" -XX:+UseTransparentHugePages "-Djava.io.tmpdir=$RUN_DIRECTORY"
  -Xlog:disable -Xlog:all=warning:stderr -Dorg.slf4j.simpleLogger.defaultLogLevel=warn
  -Dorg.slf4j.simpleLogger.log.org.apache.flink.metrics.MetricGroup=error
  -Dorg.slf4j.simpleLogger.showDateTime=true -Dorg.slf4j.simpleLogger.dateTimeFormat=HH:mm:ss.SSS)
kafka_command=("${java_command[@]}" -cp "$(<broker/target/classpath.txt)")
flink_command=("${java_command[@]}" -cp "benchmark/target/classes:$(<benchmark/target/classpath.txt)")
for package in java.{lang,lang.reflect,net,io,nio,text,time,util} java.util.concurrent{,.atomic,.locks} sun.nio.ch; do
  flink_command+=("--add-opens=java.base/$package=ALL-UNNAMED")
done

# Arguments: process name (ROLE or ROLE-SUFFIX), command.
start_process() {
  local name=$1
  shift
  "$@" >"$RUN_DIRECTORY/$name.log" 2>&1 &
  record_process_id "$name" $!
}

# Arguments: process name, process id. The rename hides a partial file from the driver.
record_process_id() {
  echo "$2" >"$RUN_DIRECTORY/$1.pid"
  mv "$RUN_DIRECTORY/$1.pid" "$RUN_DIRECTORY/pids/$1"
}

# Restarts a TaskManager whenever it exits, as a service manager would. Argument: its index.
supervise_task_manager() {
  local incarnation name
  for ((incarnation = 1; ; incarnation++)); do
    name=taskmanager-$1-$incarnation
    start_process "$name" "${flink_command[@]}" -Xms2g -Xmx2g -XX:+AlwaysPreTouch \
      org.apache.flink.runtime.taskexecutor.TaskManagerRunner --configDir "$RUN_DIRECTORY" \
      -D "taskmanager.resource-id=$name"
    wait $! || true
    sleep 1
  done
}

# Waits until the named process listens on the port, so that no client connects to a foreign socket.
# Arguments: process name, port.
wait_for_listener() {
  local listener deadline=$((SECONDS + 60))
  while ((SECONDS < deadline)); do
    listener=$(ss -Hltnp "sport = :$2")
    if [[ $listener == *"pid=$(<"$RUN_DIRECTORY/pids/$1"),"* ]]; then return; fi
    [[ $listener != *pid=* ]] || exit_with_error "port $2 of $1 is bound by another process; change BASE_PORT"
    sleep 0.1
  done
  exit_with_error "$1 did not listen on port $2 within 60 s; see $RUN_DIRECTORY"
}

write_flink_config
format_process_ids=()
for node_id in 0 1 2; do
  write_kafka_config $node_id "$([[ $node_id == 0 ]] && echo controller || echo broker)"
  "${kafka_command[@]}" kafka.tools.StorageTool format -t cGVlcmJlbmNoLWNsdXN0ZQ \
    -c "$RUN_DIRECTORY/kafka$node_id.properties" >"$RUN_DIRECTORY/format$node_id.log" 2>&1 &
  format_process_ids+=($!)
done
start_process jobmanager "${flink_command[@]}" -Xms1g -Xmx1g \
  org.apache.flink.runtime.entrypoint.StandaloneSessionClusterEntrypoint --configDir "$RUN_DIRECTORY"
for process_id in "${format_process_ids[@]}"; do
  wait "$process_id" || exit_with_error "Kafka storage format failed; see $RUN_DIRECTORY"
done
start_process controller "${kafka_command[@]}" -Xmx512m kafka.Kafka "$RUN_DIRECTORY/kafka0.properties"
wait_for_listener controller "$BASE_PORT"
for node_id in 1 2; do
  start_process broker-$node_id "${kafka_command[@]}" -Xms2g -Xmx2g -XX:+AlwaysPreTouch \
    kafka.Kafka "$RUN_DIRECTORY/kafka$node_id.properties"
done
wait_for_listener jobmanager $((BASE_PORT + 3))
for index in $(seq "$TASK_MANAGER_COUNT"); do
  supervise_task_manager "$index" >/dev/null 2>&1 &
done
wait_for_listener jobmanager "$REST_PORT"
wait_for_listener broker-1 $((BASE_PORT + 1))
wait_for_listener broker-2 $((BASE_PORT + 2))

"${flink_command[@]}" -Xms3g -Xmx3g -XX:+AlwaysPreTouch io.ecstream.peer.flink.driver.BenchmarkDriver \
  2>"$RUN_DIRECTORY/bench.log" &
record_process_id bench $!
wait $! || exit_with_error "the benchmark failed or a result is wrong or missing; see $RUN_DIRECTORY/bench.log"
