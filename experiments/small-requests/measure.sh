#!/usr/bin/env bash
# Measures many producers of small requests (journal/small-requests.md). Each argument is a load:
#
#   small  10,000 Zipf-skewed producers over 1,000 connections to each source, in requests of 10
#   kill   the same, while a source is killed and restarted
#   bulk   the same rate in full requests
#   idle   10,000 producers that send almost nothing; none: 3 such producers
#   python Python producers of 10 events, last because their results stay unconsumed. $PYTHON must have the client
#   echo   the load `small` on bare gRPC streams
#
# The loads share one cluster, which stores the ids of five with 10,000 producers.
# Run it in the root of a built checkout; it needs jq.
set -euo pipefail

: "${RATE:=1000000}" "${PRODUCERS:=10000}" "${CONNECTIONS:=1000}" "${SOURCES:=4}" "${PROCESSORS:=20}"
: "${WARM_UP:=30}" "${DURATION:=15}"
directory=$(mktemp --directory)
trap 'bin/ecstream cluster stop "$directory/cluster" 2>/dev/null; rm -rf "$directory"' EXIT
many=(--producers "$PRODUCERS" --connections "$CONNECTIONS" --request-events 10 --bursts)

# One JVM stands for all the devices. By default its compiler omits the branches that have never run,
# and their first use at the kill would take 7 cores for over a second (journal/source-failover.md).
bench_options='-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0 -XX:FreqInlineSize=70'
# With these, its I/O threads need 15% less CPU time.
bench_options+=' -XX:-UseZGC -XX:+UseParallelGC -XX:ParallelGCThreads=8 -XX:+UseTransparentHugePages'
bench_options+=' -Dio.netty.leakDetection.level=disabled'

start_cluster() {
  if [[ ! -d $directory/cluster ]]; then
    bin/ecstream bench --data freight --print-job >"$directory/job.yaml" 2>/dev/null
    bin/ecstream cluster start "$directory/cluster" --job "$directory/job.yaml" \
      --sources "$SOURCES" --processors "$PROCESSORS" &>/dev/null
  fi
}

run_bench() {
  local name=$1
  shift
  start_cluster
  ECSTREAM_JAVA_OPTIONS="$bench_options ${ECSTREAM_JAVA_OPTIONS:-}" \
    bin/ecstream bench --config "$directory/cluster/cluster.yaml" --data freight --json --unique-ids \
    --warm-up "${warm_up:-$WARM_UP}" --duration "${duration:-$DURATION}" --timeline "${TIMELINE:-/dev/null}" "$@" \
    >"$directory/report.json" 2>"$directory/bench.log" || tail -n 2 "$directory/bench.log"
  jq --raw-output --arg name "$name" '
    def round_to(scale): if type == "number" then (. * scale | round) / scale else . end;
    .duration_seconds as $seconds
    | "\($name): \(.events_per_second)/s, \(.requests_per_second) requests/s,"
    + " p50/p99/p99.9/max \([.latency_p50_ms, .latency_p99_ms, .latency_p999_ms, .latency_max_ms | round_to(1)])"
    + " ack \(.ack_latency_p50_ms | round_to(1))"
    + " cores \(.cpu_seconds | to_entries | map("\(.key[:3]) \(.value / $seconds | round_to(100))") | join(" "))"
    + " send/check lag \([.send_lag_p999_ms, .max_check_lag_ms | round_to(1)])"
    + " refused \(.refused_count) wrong \(.wrong_count) steal \(.host_steal_cores | round_to(100))"
  ' "$directory/report.json"
  # The cluster is now warm.
  WARM_UP=$((WARM_UP < 16 ? WARM_UP : 16))
}

run_echo() {
  local libraries=target/launch/lib
  "$JAVA_HOME/bin/javac" -proc:none -cp "$libraries/*" -d "$directory" experiments/small-requests/*.java
  "$JAVA_HOME/bin/java" -XX:+UseZGC -Xms4g -Xmx4g --enable-native-access=ALL-UNNAMED \
    --sun-misc-unsafe-memory-access=allow -Djava.library.path="$libraries/netty/META-INF/native" \
    -cp "$libraries/*:$directory" EchoLoad "$SOURCES" "$PRODUCERS" "$CONNECTIONS" "$RATE" 16
}

for load in "$@"; do
  case $load in
    small) run_bench small --rate "$RATE" "${many[@]}" --producer-skew 1 ;;
    kill) run_bench kill --rate "$RATE" "${many[@]}" --producer-skew 1 --fault-node source-0 --fault-at 3 --rejoin-at 6 ;;
    bulk) run_bench bulk --rate "$RATE" --producers "$SOURCES" --bursts ;;
    idle) warm_up=5 duration=10 run_bench idle --rate 10 "${many[@]}" ;;
    none) warm_up=5 duration=10 run_bench none --rate 10 --producers 3 --request-events 10 --bursts ;;
    echo) run_echo 2>&1 | grep -v MacAddressUtil ;;
    python)
      start_cluster
      "${PYTHON:-python3}" experiments/small-requests/measure_python.py "$directory/cluster/cluster.yaml"
      ;;
    *) echo "unknown load '$load'" >&2 && exit 2 ;;
  esac
done
