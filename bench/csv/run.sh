#!/usr/bin/env bash
# Times produce and consume of an input CSV on a new local cluster. To write an input:
#   java -cp 'target/launch/lib/*' bench/csv/WriteEvents.java freight 10000000 events.csv
set -euo pipefail

input_file=${1:?usage: run.sh INPUT}
ecstream=${ECSTREAM:-$(dirname "$0")/../../bin/ecstream}
directory=$(mktemp -d)
trap '"$ecstream" cluster stop "$directory/cluster" >/dev/null 2>&1; rm -rf "$directory"' EXIT

# The timestamps of freight rows count among the 40 features that are timed.
mapfile -t options < <(head -n 1 "$input_file" | grep -oE '\w+_at\b' | sed 's/^/--include=/')
head -n 20000 "$input_file" | "$ecstream" job init "${options[@]}" - >"$directory/job.yaml" 2>/dev/null
"$ecstream" cluster start "$directory/cluster" --job "$directory/job.yaml" --processors 20 >&2
TIMEFORMAT='produce: %R s, CPU %U + %S s'
time "$ecstream" produce --config "$directory/cluster" "$input_file"
TIMEFORMAT='consume: %R s, CPU %U + %S s'
time "$ecstream" consume --config "$directory/cluster" --output "$directory/results.csv" --until-end
