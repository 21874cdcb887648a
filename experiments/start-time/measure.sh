#!/usr/bin/env bash
# Times commands, the start of a cluster, single events, and the first seconds of a load
# (journal/start-time.md, journal/commit-cost.md). Arguments: ROOT [RATE [PROCESSOR_COUNT]].
set -uo pipefail
ecstream=$1/bin/ecstream
# shellcheck source=bin/find-java.sh
source "$1/bin/find-java.sh"
select_java_home javac
directory=$(mktemp -d)
trap '"$ecstream" cluster stop "$directory/load" 2>/dev/null; rm -rf "$directory"' EXIT

time_command() {
  TIMEFORMAT="$1 ${2:-}: %R s"
  time "$ecstream" "$@" >/dev/null 2>&1
}

"$ecstream" bench --print-job >"$directory/job.yaml" 2>/dev/null
time_command --version
time_command cluster start "$directory/idle" --job "$directory/job.yaml" --processors 20
for node in controller-0 source-0 sink-0 processor-19; do
  echo "$node started, listens at:" \
    "$(grep -E 'started at|listens' "$directory/idle/logs/$node.log" | grep -oP 'T..:..:\K.....' | xargs)"
done
time_command subscription list --config "$directory/idle"
"$JAVA_HOME/bin/java" -cp "$1/target/launch/lib/*" "$(dirname "$0")/IdleLatency.java" \
  "$directory/idle/cluster.yaml" 80 2>/dev/null
"$ecstream" cluster stop "$directory/idle" 2>/dev/null

time_command cluster start "$directory/load" --job "$directory/job.yaml" --processors "${3:-40}"
"$ecstream" bench --config "$directory/load/cluster.yaml" --rate "${2:-1500000}" --warm-up 0 \
  --duration 15 --timeline "$directory/timeline.csv" 2>/dev/null |
  grep -E '^(cpu_seconds_per|latency_(p50|max)|refused|wrong|host_steal)' | tr -s ' '
awk -F, 'NR > 1 && ($4 > 200 || $2 == 0) { count++ } END { print count / 10 " s above 200 ms" }' \
  "$directory/timeline.csv"
