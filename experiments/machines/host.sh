#!/usr/bin/env bash
# One host's part of a run on separate machines. README.md describes the steps.
set -euo pipefail

script_directory=$(dirname "$(readlink -f "$0")")
work_directory=${WORK_DIRECTORY:-/var/tmp/ecstream}
host=${HOST_NAME:?set HOST_NAME to the name of this host in cluster.yaml}
output_directory=${OUTPUT_DIRECTORY:?set OUTPUT_DIRECTORY to the directory for the results}
cluster=$work_directory/cluster
ecstream=$work_directory/installation/bin/ecstream
mkdir -p "$output_directory" "$work_directory"

install_archive() {
  local checksum
  checksum=$(cksum <"$1")
  [[ $(cat "$work_directory/checksum" 2>/dev/null) != "$checksum" ]] || return 0
  rm -rf "$work_directory/installation"
  mkdir "$work_directory/installation"
  tar -C "$work_directory/installation" --strip-components=1 -xzf "$1"
  echo "$checksum" >"$work_directory/checksum"
}

# Kills this host's nodes and its sampler, and deletes their data.
delete_cluster() {
  local pid_file
  for pid_file in "$cluster"/run/*.pid; do
    [[ ! -e $pid_file ]] || kill -KILL "$(cut -d ' ' -f 1 "$pid_file")" 2>/dev/null || true
  done
  rm -rf "$cluster" "$work_directory/data"
}

# Runs 'ecstream cluster $1' if this host has nodes.
run_cluster_command() {
  if grep -q "address: '$host:" "$cluster/cluster.yaml"; then
    "$ecstream" cluster "$1" "$cluster" --host "$host" >/dev/null
  fi
}

start_nodes() {
  run_cluster_command start
}

# Starts this host's nodes of the configuration $1, with empty disks.
start_cluster() {
  mkdir -p "$cluster/run"
  cp "$1" "$cluster/cluster.yaml"
  run_cluster_command format
  start_nodes
}

# Samples this host every $1 seconds for $2 seconds, and then copies the logs.
sample_host() {
  python3 "$script_directory/sample.py" "$cluster/cluster.yaml" "$host" "$1" "$2" \
    >"$output_directory/samples.jsonl"
  cat "$cluster"/logs/*.log 2>/dev/null | tail -n 300 >"$output_directory/nodes.log" || true
}

signal_nodes() {
  local pid_file
  for pid_file in "$cluster"/run/*-*.pid; do
    kill "-$1" "$(cut -d ' ' -f 1 "$pid_file")"
  done
}

# Succeeds if the first node of host $1 is the leading controller.
is_leader() {
  local address
  address=$(grep --only-matching --max-count 1 "http_address: '$1:[0-9]*" "$cluster/cluster.yaml")
  curl --silent --max-time 0.5 "http://${address#*\'}/metrics" | grep '^ecstream_controller_leader 1' >/dev/null
}

# Each argument is SECONDS:KIND[:LEADER_HOST], a fault of this host's nodes at that time after the
# call. With LEADER_HOST, it happens only if that host's controller leads 2 s earlier.
inject_faults() {
  local start_seconds=$SECONDS fault fault_seconds kind leader_host
  for fault; do
    IFS=: read -r fault_seconds kind leader_host <<<"$fault"
    sleep $((start_seconds + fault_seconds - 2 > SECONDS ? start_seconds + fault_seconds - 2 - SECONDS : 0))
    [[ -z $leader_host ]] || is_leader "$leader_host" || continue
    sleep 2
    echo "$EPOCHREALTIME $kind $host" >>"$output_directory/faults"
    case $kind in
      pause100) signal_nodes STOP && sleep 0.1 && signal_nodes CONT ;;
      pause2s) signal_nodes STOP && sleep 2 && signal_nodes CONT ;;
      stutter) for _ in {1..40}; do signal_nodes STOP && sleep 0.05 && signal_nodes CONT && sleep 0.05; done ;;
      kill) signal_nodes KILL ;;
      restart) signal_nodes KILL && sleep 2 && start_nodes ;;
    esac
  done
}

# Runs the checker on port 7700; the arguments are options of 'ecstream bench'.
# Each second of the next 20 minutes is a phase of the report, named by its Unix time.
check_results() {
  seq "$EPOCHSECONDS" $((EPOCHSECONDS + 1200)) | sed 's/.*/& &/' >"$output_directory/marks"
  "$ecstream" bench --config "$cluster/cluster.yaml" --listen "$host:7700" --json \
    --marks "$output_directory/marks" \
    --timeline "$output_directory/timeline.csv" "$@" \
    >"$output_directory/bench.json" 2>"$output_directory/bench.log"
}

# Generates load for the checker on host $1.
generate_load() {
  "$ecstream" bench --config "$cluster/cluster.yaml" --checker "$1:7700" "${@:2}" \
    >"$output_directory/generator.log" 2>&1
}

"$@"
