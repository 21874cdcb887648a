#!/usr/bin/env bash
# Runs one round of the comparison: Kafka plus Flink at each of its rates, and then one cluster of
# ecstream at each of its rates, both synced twice and without faults. Prints a line per rate, and
# fails if a result is wrong. flink/README.md describes the options.
set -euo pipefail
cd "$(dirname "$0")"

data=freight
label_share=0.02
duration_seconds=8
peer_rates=1500000,2000000,2500000,3000000
peer_burst_rates=3000000,3500000
ecstream_rates=1500000,3000000,4500000,6000000
processor_count=400
while (($# > 0)); do
  value=${2:-}
  case $1=$value in
    --data=?*) data=$value ;;
    --compression=?*) export COMPRESSION=$value ;;
    --label-share=?*) label_share=$value ;;
    --duration=?*) duration_seconds=$value ;;
    --peer-rates=?*) peer_rates=$value ;;
    --peer-burst-rates=?*) peer_burst_rates=$value ;;
    --ecstream-rates=?*) ecstream_rates=$value ;;
    --processors=?*) processor_count=$value ;;
    *)
      echo "usage: compare.sh [--data freight|gaussian] [--compression none|lz4|snappy|zstd]" \
        "[--label-share F] [--duration S] [--peer-rates N,...] [--peer-burst-rates N,...]" \
        "[--ecstream-rates N,...] [--processors N]" >&2
      exit 2
      ;;
  esac
  shift 2
done

# Prints a line for each JSON report on standard input. The CPU time of the load generator, which
# includes the producers' compression or packing, is separate. Argument: the name of the system.
print_figures() {
  jq --unbuffered --raw-output --arg prefix "$1 $data" '
    def format_number: if type == "number" then . * 100 | round / 100 else "inf" end;
    select(has("events_per_second")) | .cpu_seconds_per_million_events as $cpu |
    "\($prefix) rate=\(.offered_events_per_second) delivered=\(.events_per_second)"
      + " p999_ms=\(.latency_p999_ms | format_number)"
      + " cpu_s_per_m=\($cpu | del(.bench) | add | format_number)+\($cpu.bench | format_number)"
      + " steal=\(.host_steal_cores | format_number)"'
}

# Arguments: the name of the system, its rates, and the duration of each in seconds.
run_peer() {
  DATA=$data SYNC_EVENTS=1 MEASURE_SECONDS=$3 WARM_UP_RATE=${peer_rates%%,*} \
    STEPS=${2//,/:$label_share,}:$label_share flink/run.sh | print_figures "$1"
}

run_peer kafka+flink "$peer_rates" "$duration_seconds"
# The peer's best case: a run so short that Kafka neither rolls nor deletes a segment.
SEGMENT_MIB=1024 RETENTION_MIB=30000 run_peer kafka+flink-burst "$peer_burst_rates" 3

ecstream=../../bin/ecstream
directory=$(mktemp -d "${DATA_ROOT:-${TMPDIR:-/tmp}}/ecstream-compare.XXXXXX")

delete_cluster() {
  local exit_code=$?
  ((exit_code == 0)) || tail "$directory/commands.log" >&2
  "$ecstream" cluster stop "$directory/cluster" >>"$directory/commands.log" 2>&1
  rm -rf "$directory"
}
trap delete_cluster EXIT

# Arguments: the rate, the warm-up in seconds and the duration in seconds.
# With --unique-ids, the producers pack every request, as those of the peer compress every one.
run_bench() {
  "$ecstream" bench --config "$directory/cluster" --unique-ids --data "$data" --label-share "$label_share" \
    --fault none --json --rate "$1" --warm-up "$2" --duration "$3" 2>>"$directory/commands.log"
}

"$ecstream" bench --data "$data" --print-job >"$directory/job.yaml" 2>>"$directory/commands.log"
"$ecstream" cluster start "$directory/cluster" --job "$directory/job.yaml" \
  --processors "$processor_count" >>"$directory/commands.log" 2>&1
# The first warm-up is as long as the peer's. Each later one is for the new JVM of the load generator.
warm_up_seconds=${WARM_UP_SECONDS:-12}
for rate in ${ecstream_rates//,/ }; do
  run_bench "$rate" "$warm_up_seconds" "$duration_seconds" | print_figures ecstream
  warm_up_seconds=8
done
