#!/usr/bin/env bash
# Times the interfaces on one Kafka broker and a cluster of 20 processors. Run it in the repository's
# root, first with the argument 'prepare', which writes about 40 GB to target/interface-speed.
# Otherwise the first argument is the job, freight or gaussian, and each further one is a step:
#   measure.sh freight produce:freight.csv import:freight export:freight python:freight \
#     consume:freight produce:freight.csv.gz produce:small.csv import:small export:small plain:freight
# CHECKOUT names another checkout to measure, and EVENT_COUNT replaces 16 million.
source experiments/interfaces/functions.sh
mkdir -p "$work_directory"
bin/ecstream --version >/dev/null
start_broker
trap 'kill $broker_pid; stop_cluster; wait' EXIT
if [[ $1 == prepare ]]; then
  (
    write_files &
    fill_topics &
    install_python_client
    wait
  )
  sync
else
  start_cluster "$1"
  for step in "${@:2}"; do
    "measure_${step%:*}" "${step#*:}"
  done
fi
