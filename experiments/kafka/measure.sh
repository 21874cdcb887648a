#!/usr/bin/env bash
# Measures the Kafka connectors with real brokers, and checks every result. Run it in the root of a
# checkout. It exits 1 after a wrong or missing result.
#
#   measure.sh [OPTION VALUE]... latency RATE:SECONDS...
#       Open-loop load from Kafka to Kafka, in steps, after 20 s of warm-up
#   measure.sh [OPTION VALUE]... join SHARE LABEL_PERCENT EVENT_COUNT...
#       One round of 'kafka join --share SHARE' per count, on this machine
#
# All parts run on this machine by default. For separate hosts, start the same command on each of
# them within a minute, with its own --host. A host runs the parts whose list names it. Nothing is
# encrypted or authenticated, so use a private network.
#
#   --host NAME
#   --brokers, --imports, --exports, --loads HOST[,HOST...]
#                              One process per entry; all but loads can repeat a host
#   --cluster-options TEXT     With --host those of 'cluster init', which name the nodes' hosts,
#                              and else those of 'cluster start'. Default: --processors 10
#   --import-options, --export-options, --join-options TEXT
#   --broker-settings TEXT     Lines of server.properties
#   --partitions N             Default: 32
#   --replicas N               Default: 1
#   --data NAME                freight (default) or gaussian
#   --compression NAME         Of the events. Default: lz4
#   --kill-after SECONDS       Kills the first export that long after its start, and the first import
#                              6 s later. The stages' means of that step are then invalid
#   --profile-after SECONDS    Profiles each part for 8 s, that long after the load generator's start
#   --directory PATH           For the cluster and the logs. Default: target/kafka-measurement
#   --broker-directory PATH    Default: the same
set -uo pipefail

declare -A options=([host]=127.0.0.1 [brokers]=127.0.0.1 [imports]=127.0.0.1 [exports]=127.0.0.1
  [loads]=127.0.0.1 [cluster-options]='--processors 10' [import-options]='' [export-options]=''
  [join-options]='' [broker-settings]='' [partitions]=32 [replicas]=1 [data]=freight
  [compression]=lz4 [kill-after]='' [profile-after]='' [directory]=target/kafka-measurement
  [broker-directory]='')
has_separate_hosts=false
while [[ ${1:-} == --* && -v options[${1#--}] ]] && (($# > 1)); do
  [[ $1 != --host ]] || has_separate_hosts=true
  options[${1#--}]=$2
  shift 2
done
if [[ ! ${1:-} =~ ^(latency|join)$ ]] || (($# < 2)); then
  sed -n '2,/^set /s/^# \?//p' "$0" >&2
  exit 2
fi

host=${options[host]}
data=${options[data]}
IFS=, read -ra broker_hosts <<<"${options[brokers]}"
IFS=, read -ra load_hosts <<<"${options[loads]}"
export BROKER_COUNT=${#broker_hosts[@]} REPLICA_COUNT=${options[replicas]}
export PARTITION_COUNT=${options[partitions]} COMPRESSION=${options[compression]}
BROKER_HOST=${broker_hosts[0]}
mkdir -p "${options[directory]}" "${options[broker-directory]:=${options[directory]}}"
work_directory=$(mktemp --directory "$(realpath "${options[directory]}")/run-XXXX")
broker_directory=$(mktemp --directory "${options[broker-directory]}/broker-XXXX")
source experiments/kafka/functions.sh
source experiments/kafka/profiling.sh
cluster=$work_directory/cluster
load_class=(-cp "$work_directory/classes:$libraries" KafkaLoad)
load_command=("${load_java[@]}" "${load_class[@]}")
timed_load_command=("${load_java[@]}" -Xms6g -Xmx6g -Xmn4g -XX:+AlwaysPreTouch
  "-Xlog:gc:$work_directory/load.gc" "${load_class[@]}")
readonly START_TIMEOUT_SECONDS=180 RUN_TIMEOUT_SECONDS=3600 SAMPLE_SECONDS=10
declare -A first_http_ports=([import]=$((port + 100)) [export]=$((port + 110)) [join]=$((port + 120)))
declare -A part_pids=() http_addresses=()
helper_pids=()

stop_parts() {
  # shellcheck disable=SC2048,SC2086
  kill -KILL "${helper_pids[@]}" ${part_pids[*]}
  $ecstream cluster stop "$cluster" &>/dev/null
  wait
  rm -rf "$cluster" "$broker_directory" "$work_directory/state"
} 2>/dev/null

start_own_brokers() {
  local index listeners
  for index in "${!broker_hosts[@]}"; do
    [[ ${broker_hosts[index]} == "$host" ]] || continue
    listeners=PLAINTEXT://$host:$((port + 2 * index))
    BROKER_SETTINGS="node.id=$((index + 1))
controller.quorum.voters=1@$BROKER_HOST:$((port + 1))
transaction.state.log.replication.factor=$REPLICA_COUNT
min.insync.replicas=$((REPLICA_COUNT > 1 ? 2 : 1))
${options[broker-settings]}
"
    if ((index == 0)); then
      BROKER_SETTINGS+="listeners=$listeners,CONTROLLER://$host:$((port + 1))"
    else
      BROKER_SETTINGS+="listeners=$listeners"$'\n'process.roles=broker
    fi
    start_broker "broker$index"
    part_pids[broker]+=" $broker_pid"
  done
}

# shellcheck disable=SC2086
start_own_nodes() {
  local job=$work_directory/job.yaml
  run_load job "$job" "$data"
  if ! $has_separate_hosts; then
    $ecstream cluster start "$cluster" --job "$job" ${options[cluster-options]}
    return
  fi
  $ecstream cluster init "$cluster" --job "$job" --no-tls ${options[cluster-options]} || return
  # Each host has drawn another id.
  sed -i "s/^cluster_id: .*/cluster_id: $data/" "$cluster/cluster.yaml"
  if grep -qwF "$host" "$cluster/cluster.yaml"; then
    $ecstream cluster format "$cluster" --host "$host"
    $ecstream cluster start "$cluster" --host "$host"
  fi
  until $ecstream subscription list "$config"; do
    ((SECONDS < START_TIMEOUT_SECONDS)) || return
    sleep 1
  done
}

# Arguments: the command, its hosts, the delay of its first process's kill, and its options.
start_own_connectors() {
  local hosts index address
  IFS=, read -ra hosts <<<"$2"
  for index in "${!hosts[@]}"; do
    address=${hosts[index]}:$((first_http_ports[$1] + index))
    http_addresses[$1]+=$address,
    [[ ${hosts[index]} == "$host" ]] || continue
    # shellcheck disable=SC2086
    ECSTREAM_JAVA_OPTIONS="${ECSTREAM_JAVA_OPTIONS:-} -Xlog:gc:$work_directory/$1-$index.gc" \
      $ecstream kafka "$1" "$config" --bootstrap-server "$BROKER" --http-address "$address" \
      ${options[$1-options]} "${@:4}" &>"$work_directory/$1-$index.log" &
    part_pids[$1]+=" $!"
    if [[ ${options[kill-after]} ]] && ((index == 0)); then
      local pid=$!
      { sleep $((options[kill-after] + $3)) && kill -KILL $pid; } &>/dev/null &
      helper_pids+=($!)
    fi
  done
}

# Prints the name and the clock ticks of each part, of the whole machine and of its steal time.
list_ticks() {
  local part pid
  for part in "${!part_pids[@]}"; do
    for pid in ${part_pids[$part]}; do
      awk -v part="$part" '{ print part, $14 + $15 }' "/proc/$pid/stat"
    done
  done
  awk '/^cpu / { print "machine", $2 + $3 + $4 + $7 + $8; print "steal", $9 }' /proc/stat
} 2>/dev/null

start_sampling() {
  while true; do
    list_ticks | sed "s/^/$SECONDS /"
    sleep $SAMPLE_SECONDS >/dev/null
  done >"$work_directory/ticks" 2>/dev/null &
  helper_pids+=($!)
}

report_host() {
  local log
  echo "cores of $host, every $SAMPLE_SECONDS s:"
  awk -v seconds=$SAMPLE_SECONDS '
    $1 != time { time = $1; sample_count++ }
    { ticks[$2, sample_count] += $3; parts[$2] }
    END {
      for (part in parts) {
        printf "  %s", part
        for (sample = 2; sample <= sample_count; sample++) {
          cores = (ticks[part, sample] - ticks[part, sample - 1]) / 100 / seconds
          # The sum falls when a process ends.
          printf " %s", (cores < 0 ? "-" : sprintf("%.1f", cores))
        }
        print ""
      }
    }' "$work_directory/ticks" | sort
  printf 'GC pauses after 20 s, as count/longest ms:'
  for log in "$work_directory"/*.gc; do
    awk -v name="$(basename "$log" .gc)" '
      /Pause/ && substr($1, 2) + 0 > 20 { count++; if ($NF + 0 > longest) longest = $NF + 0 }
      END { printf " %s %d/%d", name, count, longest }' "$log"
  done
  echo
  grep -Evh '/s\)$|^live processes|^\{|^Picked up|retrying' "$work_directory"/*-[0-9].log 2>/dev/null |
    tail -n 3 | cut -c -200
}

# The topics "ready" and "done-N" tell all hosts when to start and to stop.
measure_latency() {
  local index subscription setup_pids=() status=0
  if [[ $host == "${load_hosts[0]}" ]]; then
    for subscription in export:results $(seq -f check-%g 0 $((${#load_hosts[@]} - 1))); do
      $ecstream subscription create "$config" "$subscription" &>/dev/null &
      setup_pids+=($!)
    done
    run_load create events,results "$PARTITION_COUNT"
    wait "${setup_pids[@]}"
    $ecstream subscription delete "$config" default &>/dev/null
    ! $has_separate_hosts || run_load create ready 1
  else
    run_load await ready $START_TIMEOUT_SECONDS
  fi
  start_own_connectors import "${options[imports]}" 6 --topic events
  start_own_connectors export "${options[exports]}" 0 --topic results
  for index in "${!load_hosts[@]}"; do
    [[ ${load_hosts[index]} == "$host" ]] || continue
    "${timed_load_command[@]}" latency "$data" "$cluster/cluster.yaml" "$index" \
      ${#load_hosts[@]} "${http_addresses[import]}" "${http_addresses[export]}" "$@" &
    part_pids[load]=$!
    break
  done
  start_sampling
  if [[ ${options[profile-after]} ]]; then
    { sleep "${options[profile-after]}" && profile_parts; } &>/dev/null &
    helper_pids+=($!)
  fi
  if [[ -v part_pids[load] ]]; then
    wait "${part_pids[load]}" || status=1
    unset 'part_pids[load]'
    ! $has_separate_hosts || run_load create "done-$index" 1
  fi
  if $has_separate_hosts; then
    run_load await "$(seq -s, -f done-%g 0 $((${#load_hosts[@]} - 1)))" $RUN_TIMEOUT_SECONDS
  fi
  report_host
  [[ ! ${options[profile-after]} ]] || report_profiles load broker import export
  # The other hosts still need the brokers to see the end.
  ! $has_separate_hosts || [[ ! -v part_pids[broker] ]] || sleep 10
  return $status
}

measure_join() {
  run_load create events,results,labels,labelled "$PARTITION_COUNT"
  start_own_connectors join "$host" 0 --topic labelled --events-topic events \
    --results-topic results --labels-topic labels --window 48h --share "$1" \
    --state-directory "$work_directory/state"
  "${timed_load_command[@]}" join "$data" "${part_pids[join]# }" "${http_addresses[join]%,}" "$@" ||
    return
  echo "MiB of state: $(du -sm "$work_directory/state" | cut -f1);" \
    "of changelogs: $(du -cm "$broker_directory"/*/*-changelog-* | tail -n 1 | cut -f1);" \
    "resident: $(($(ps -o rss= -p "${part_pids[join]# }") / 1024))"
}

trap stop_parts EXIT
$ecstream --version >/dev/null || exit
"$JAVA_HOME/bin/javac" -proc:none -d "$work_directory/classes" -cp "$libraries" \
  -sourcepath experiments/kafka experiments/kafka/KafkaLoad.java || exit
[[ ! ${options[profile-after]} ]] || download_profiler || exit
start_own_brokers
start_own_nodes &>"$work_directory/cluster.log" || {
  tail "$work_directory/cluster.log" >&2
  exit 1
}
"measure_$1" "${@:2}"
