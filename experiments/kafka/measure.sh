#!/usr/bin/env bash
# Times the Kafka commands on one broker and 20 processors. Run it in the repository's root, first
# with the argument 'fill'. It writes about 20 GB to target/kafka-speed.
work_directory=$PWD/target/kafka-speed
source experiments/kafka/functions.sh
mkdir -p "$work_directory"
bin/ecstream --version >/dev/null
start_broker
trap 'bin/ecstream cluster stop "$work_directory/cluster" &>/dev/null; kill $broker_pid; wait' EXIT
[[ -f $work_directory/job.yaml ]] || run_load job "$work_directory/job.yaml" freight
rm -rf "$work_directory"/{cluster,state}
bin/ecstream cluster start "$work_directory/cluster" --job "$work_directory/job.yaml" \
  --processors 20 >/dev/null

case $1 in
  fill)
    run_load create freight,gaussian,small,unlabelled,scored,labels,labelled,output 8
    (
      run_load events freight 10000000 freight 2 &
      run_load events small 100 freight 2 &
      run_load events unlabelled 1000000 freight 0
      time_import import unlabelled
      time_export export scored 1000000
      run_load labels labels 1000000
      wait
    )
    sync
    ;;
  plain)
    run_load consume freight 6000000
    run_load results output 6000000
    ;;
  gaussian)
    run_load events gaussian 4000000 gaussian 2
    time_import gaussian gaussian
    ;;
  # The optional second argument is bin/ecstream of another release.
  freight)
    time_import "import of 10 million" freight
    time_export "export of 10 million" output 10000000
    for ecstream in bin/ecstream "${@:2}"; do
      time_import "$ecstream, import of 100" small
      time_export "$ecstream, export of 100" output 100
    done
    for ecstream in "${@:2}"; do
      time_import "$ecstream, import of 1 million" unlabelled
      time_export "$ecstream, export of 2 million" output 2000000
    done
    ;;
  join)
    time_join "join of 1 million" '"labelled_events":1000000' "join-$RANDOM"
    echo "kept and labelled events, every 2 s:" \
      "$(sed -nE 's/.*"kept_events":([0-9]+),"labelled_events":([0-9]+).*/\1,\2/p' \
        "$work_directory/join.log" | xargs)"
    ;;
esac
