#!/usr/bin/env bash
# Measures the connectors on separate machines. Start each step on all of them at once, in the root
# of a built checkout that has target/broker (functions.sh).
#   start_brokers
#   start_cluster                          of the job of DATA_SET; replaces an earlier cluster
#   latency NAME RATE SECONDS IMPORT_COUNT EXPORT_COUNT [SIGNAL]
#                                          the first export gets SIGNAL about 6 s after the warm-up, and
#                                          the first import 6 s later
#   fill NAME EVENT_COUNT                  writes a backlog
#   imports NAME COUNT SECONDS             that many imports read it
#   create|delete TOPIC[,TOPIC]
# A fill step needs the empty topic NAME, and a latency step also NAME-results.
# The environment has:
#   ROLE, ROLE_INDEX   broker, node, import, export, check or load (4 machines); the index within it
#   HOST, BROKER_HOST  this machine and broker 0
#   INIT_OPTIONS       those of 'ecstream cluster init'
#   WORK_DIRECTORY, and optionally DATA_SET, COMPRESSION and CHECKOUT as in measure-path.sh,
#   BROKER_SETTINGS, IMPORT_OPTIONS and EXPORT_OPTIONS
work_directory=$WORK_DIRECTORY
source experiments/kafka/functions.sh
connector=${CHECKOUT:-$PWD}/bin/ecstream
data=${DATA_SET:-freight}
export PARTITION_COUNT=32
load_partitions=$(seq -s, $((8 * ROLE_INDEX)) $((8 * ROLE_INDEX + 7)))
# The load starts after the connectors, and has a warm-up of 20 s.
LOAD_DELAY_SECONDS=13
MEASUREMENT_DELAY_SECONDS=34

# Prints the clock ticks of this machine, and of each kind of thread of the given process.
list_ticks() {
  awk '/^cpu / { print "machine", $2 + $3 + $4 + $7 + $8; print "steal", $9 }' /proc/stat
  [[ -z $1 ]] || sed -E 's/^[0-9]+ \((.*)\)/\1\t/' /proc/"$1"/task/*/stat | awk -F'\t' '{
    split($2, fields, " "); gsub(/[-#0-9 ]+$| /, "", $1); ticks = fields[12] + fields[13]
    print substr($1, 1, 12), ticks; print "process", ticks }'
} 2>/dev/null

# Arguments: delay and duration in seconds, and optionally a process id.
report_cores() {
  sleep "$1"
  { list_ticks "${3:-}" | sed 's/ / -/' && sleep "$2" && list_ticks "${3:-}"; } | awk -v seconds="$2" '
    { cores[$1] += $2 / 100 / seconds }
    END { for (name in cores) if (cores[name] >= 0.05) printf "%s %.2f\n", name, cores[name] }' |
    sort -k2 -rn | xargs echo cores:
}

# Arguments: import or export, the topic, options. Sets connector_pid.
start_connector() {
  $connector kafka "$1" "$config" --bootstrap-server "$BROKER" --topic "${@:2}" \
    &>"$work_directory/connector.log" &
  connector_pid=$!
}

stop_connector() {
  ps -o rss= -p "$connector_pid" | xargs echo KiB:
  kill -KILL "$connector_pid"
  wait "$connector_pid"
  sed -nE 's/.*\(([0-9,]+),[0-9]{3}\/s\)$/\1/p' "$work_directory/connector.log" | tr -d , |
    xargs echo "thousands/s, every 2 s:"
  grep -v '/s)$' "$work_directory/connector.log" | tail -3 | cut -c-200
} 2>/dev/null

report_check() {
  for _ in $(seq 60); do
    grep -q checked "$work_directory/check.log" && break
    sleep 0.5
  done
  tr -d '\0' <"$work_directory/check.log" | tail -5
  : >"$work_directory/check.log"
}

run_start_brokers() {
  [[ $ROLE == broker ]] || return 0
  BROKER_SETTINGS="node.id=$((ROLE_INDEX + 1))
controller.quorum.voters=1@$BROKER_HOST:$((port + 1))
advertised.listeners=PLAINTEXT://$HOST:$port
socket.send.buffer.bytes=-1
socket.receive.buffer.bytes=-1
${BROKER_SETTINGS:-}
"
  if ((ROLE_INDEX == 0)); then
    BROKER_SETTINGS+="listeners=PLAINTEXT://:$port,CONTROLLER://$HOST:$((port + 1))"
  else
    BROKER_SETTINGS+="listeners=PLAINTEXT://:$port"$'\n'process.roles=broker
  fi
  start_broker
}

run_start_cluster() {
  local cluster=$work_directory/cluster
  [[ $ROLE != node || ! -d $cluster ]] || $ecstream cluster stop "$cluster" &>/dev/null
  [[ ! -f $work_directory/check.pid ]] || kill "$(<"$work_directory/check.pid")"
  rm -rf "$cluster"
  run_load job "$work_directory/job.yaml" "$data"
  # shellcheck disable=SC2086
  $ecstream cluster init "$cluster" --job "$work_directory/job.yaml" --no-tls $INIT_OPTIONS &>/dev/null
  # Each machine has drawn another id.
  sed -i "s/^cluster_id: .*/cluster_id: $data/" "$cluster/cluster.yaml"
  if [[ $ROLE == node ]]; then
    $ecstream cluster format "$cluster" --host "$HOST"
    $ecstream cluster start "$cluster" --host "$HOST" 2>&1 | tail -1
  elif [[ $ROLE == check ]]; then
    $ecstream cluster status "$cluster" --wait 2>&1 | tail -1
    "${load_command[@]}" check "$data" "$cluster/cluster.yaml" &>>"$work_directory/check.log" &
    echo $! >"$work_directory/check.pid"
  fi
}

# shellcheck disable=SC2086
run_latency() {
  local events=$1 results=$1-results seconds=$3 import_count=$4 export_count=$5 signal=${6:-}
  local delay=$((MEASUREMENT_DELAY_SECONDS - 5)) connector_pid= signal_seconds=
  if [[ $ROLE == load ]]; then
    report_cores $MEASUREMENT_DELAY_SECONDS $((seconds - 4)) &
    START_EPOCH_SECONDS=$((EPOCHSECONDS + LOAD_DELAY_SECONDS)) timeout $((seconds + 60)) \
      "${load_command[@]}" latency "$data" "$events" "$results" "$2" "$seconds" "$load_partitions"
    return
  fi
  [[ $ROLE != check ]] || $ecstream subscription create "$config" --at-end "export:$results" >/dev/null &
  sleep 5
  if [[ $ROLE == import ]] && ((ROLE_INDEX < import_count)); then
    start_connector import "$events" ${IMPORT_OPTIONS:-}
    ((ROLE_INDEX > 0)) || signal_seconds=12
  elif [[ $ROLE == export ]] && ((ROLE_INDEX < export_count)); then
    start_connector export "$results" ${EXPORT_OPTIONS:-}
    ((ROLE_INDEX > 0)) || signal_seconds=6
  fi
  [[ ! $signal || ! $signal_seconds ]] || { sleep $((delay + signal_seconds)) && kill -$signal $connector_pid; } &
  report_cores $delay $((seconds - 4)) $connector_pid
  sleep 11
  [[ ! $connector_pid ]] || stop_connector
  [[ $ROLE != check ]] || $ecstream subscription delete "$config" "export:$results" >/dev/null
  [[ $ROLE != check ]] || report_check
}

run_fill() {
  [[ $ROLE != load ]] || time run_load fill "$data" "$1" "$2" "$load_partitions"
}

# shellcheck disable=SC2086
run_imports() {
  local connector_pid= run_number
  echo >>"$work_directory/runs"
  run_number=$(wc -l <"$work_directory/runs")
  if [[ $ROLE == import ]] && ((ROLE_INDEX < $2)); then
    start_connector import "$1" --producer-id "run-$run_number" ${IMPORT_OPTIONS:-}
  fi
  report_cores $(($3 - 10)) 10 $connector_pid
  [[ ! $connector_pid ]] || stop_connector
  [[ $ROLE != check ]] || report_check
}

run_create() {
  [[ $ROLE != check ]] || run_load create "$1" $PARTITION_COUNT
}

run_delete() {
  [[ $ROLE != check ]] || run_load delete "$1"
}

mkdir -p "$work_directory"
"run_$1" "${@:2}"
