#!/usr/bin/env bash
# Starts one local cluster, runs `ecstream bench` on it once per further argument, and prints one
# line per run. Run it in the root of a checkout; it needs jq.
#
#   experiments/one-machine/measure.sh freight '--processors 400' '--rate 1500000' '--rate 6000000 --fault kill'
set -euo pipefail

data=$1
read -ra cluster_options <<<"$2"
shift 2
directory=$(mktemp --directory)
trap 'bin/ecstream cluster stop "$directory/cluster" 2>/dev/null; rm -rf "$directory"' EXIT

bin/ecstream bench --data "$data" --print-job >"$directory/job.yaml" 2>/dev/null
SECONDS=0
bin/ecstream cluster start "$directory/cluster" --job "$directory/job.yaml" "${cluster_options[@]}" &>/dev/null
echo "$data ${cluster_options[*]}: started in $SECONDS s"

for text in "$@"; do
  read -ra options <<<"$text"
  bin/ecstream bench --config "$directory/cluster/cluster.yaml" --data "$data" --json "${options[@]}" \
    >"$directory/report.json" 2>"$directory/bench.log" || tail -n 1 "$directory/bench.log"
  jq --raw-output '
    def round_to(scale): if type == "number" then (. * scale | round) / scale else . end;
    "\(.offered_events_per_second / 1e6)M/s share \(.label_share):"
    + " delivered \(.events_per_second / 1e6 | round_to(100))"
    + " p50/p99.9/max \([.latency_p50_ms, .latency_p999_ms, .latency_max_ms | round_to(1)])"
    + " gap \([.max_output_gap_ms, .max_gap_at_failure_ms, .max_gap_at_rejoin_ms | values | round_to(1)])"
    + " failures \(.failure_count // 0)"
    + (if has("recovery_seconds") then " recovery \(.recovery_seconds | round_to(10))" else "" end)
    + " CPU nodes \(.cpu_seconds_per_million_events | del(.bench) | add | round_to(1000))"
    + " \(.cpu_seconds_per_million_events | to_entries | map("\(.key[:3]) \(.value | round_to(100))") | join(" "))"
    + " hedged \(.hedged_batch_count) refused \(.refused_count) missing \(.missing_count) wrong \(.wrong_count)"
    + " steal \(.host_steal_cores | round_to(100))"' "$directory/report.json"
done
