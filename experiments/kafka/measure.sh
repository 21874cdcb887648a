#!/usr/bin/env bash
# Times 'kafka join' on one broker and 20 processors. Run it in the repository's root.
work_directory=$PWD/target/kafka-speed
source experiments/kafka/functions.sh
rm -rf "$work_directory"
mkdir -p "$work_directory"
bin/ecstream --version >/dev/null
start_broker
trap 'bin/ecstream cluster stop "$work_directory/cluster" &>/dev/null; kill $broker_pid; wait' EXIT
run_load job "$work_directory/job.yaml" freight
bin/ecstream cluster start "$work_directory/cluster" --job "$work_directory/job.yaml" \
  --processors 20 >/dev/null

run_load create unlabelled,scored,labels,labelled 8
run_load events unlabelled 1000000 freight 0
run_load labels labels 1000000
bin/ecstream kafka import "$config" --bootstrap-server "$BROKER" --topic unlabelled --until-end
bin/ecstream kafka export "$config" --bootstrap-server "$BROKER" --topic scored --count 1000000
time_join "join of 1 million" '"labelled_events":1000000' "join-$RANDOM"
echo "kept and labelled events, every 2 s:" \
  "$(sed -nE 's/.*"kept_events":([0-9]+),"labelled_events":([0-9]+).*/\1,\2/p' \
    "$work_directory/join.log" | xargs)"
