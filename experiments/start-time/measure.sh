#!/usr/bin/env bash
# Times commands, the start of a cluster, and single events after DELAY_SECONDS
# (journal/start-time.md, journal/commit-cost.md). Arguments: ROOT [DELAY_SECONDS].
set -uo pipefail
ecstream=$1/bin/ecstream
# shellcheck source=bin/find-java.sh
source "$1/bin/find-java.sh"
select_java_home javac
directory=$(mktemp -d)
trap '"$ecstream" cluster stop "$directory/idle" 2>/dev/null; rm -rf "$directory"' EXIT

time_command() {
  TIMEFORMAT="$1 ${2:-}: %R s"
  time "$ecstream" "$@" >/dev/null 2>&1
}

"$ecstream" bench --print-job >"$directory/job.yaml" 2>/dev/null
time_command --version
time_command cluster start "$directory/idle" --job "$directory/job.yaml" --processors 20
for node in controller-0 source-0 sink-0 processor-19; do
  echo "$node started, listens, or has a leader at:" \
    "$(grep -E 'started at|listens|Leader: c' "$directory/idle/logs/$node.log" | grep -oP 'T..:..:\K.....' | xargs)"
done
sleep "${2:-0}"
"$JAVA_HOME/bin/java" -cp "$1/target/launch/lib/*" "$(dirname "$0")/IdleLatency.java" \
  "$directory/idle/cluster.yaml" 80 2>/dev/null
time_command subscription list --config "$directory/idle"
time_command subscription list --config "$directory/idle"
