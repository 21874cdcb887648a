# The steps of measure.sh. The caller runs in the repository's root.
work_directory=${WORK_DIRECTORY:-$PWD/target/interface-speed}
source experiments/kafka/functions.sh
checkout=${CHECKOUT:-$PWD}
ecstream=$checkout/bin/ecstream
python=$PWD/clients/python/.environment/bin/python
declare -A event_counts=([freight]=${EVENT_COUNT:-16000000} [small]=100)
event_counts[gaussian]=$((event_counts[freight] / 2))
readonly FILLING_PRODUCER_COUNT=4

write_files() {
  local data
  for data in freight gaussian; do
    "$JAVA_HOME/bin/java" -cp 'target/launch/lib/*' bench/csv/WriteEvents.java \
      $data "${event_counts[$data]}" "$work_directory/$data.csv" &
    run_load job "$work_directory/$data.yaml" $data &
  done
  wait
  head -n 101 "$work_directory/freight.csv" >"$work_directory/small.csv"
  # Members are compressed in parallel, since one gzip process would take minutes.
  for member in {01..16}; do
    split -n "l/$member/16" "$work_directory/freight.csv" | gzip >"$work_directory/member$member" &
  done
  wait
  cat "$work_directory"/member* >"$work_directory/freight.csv.gz"
  rm "$work_directory"/member*
}

fill_topics() {
  local data
  run_load create freight,gaussian,small,output 8
  run_load events small 100 freight 2 &
  for data in freight gaussian; do
    for _ in $(seq $FILLING_PRODUCER_COUNT); do
      run_load events $data $((event_counts[$data] / FILLING_PRODUCER_COUNT)) $data 2 &
    done
  done
  wait
}

install_python_client() {
  [[ -x $python ]] || micromamba create --yes --quiet --prefix "${python%/bin/python}" \
    --file clients/python/environment.yml
  [[ -d $checkout/target/python ]] || "$python" -m pip install --quiet --no-index --no-deps \
    --no-build-isolation --root-user-action=ignore --target "$checkout/target/python" \
    "$checkout/clients/python"
}

stop_cluster() {
  $ecstream cluster stop "$work_directory/cluster" &>/dev/null
  rm -rf "$work_directory/cluster"
}

# Argument: freight or gaussian.
start_cluster() {
  $ecstream cluster start "$work_directory/cluster" --job "$work_directory/$1.yaml" \
    --processors 20 &>"$work_directory/cluster.log" || cat "$work_directory/cluster.log"
}

# Prints the rate of every 2 s in the log $1, in thousands.
list_rates() {
  sed -nE 's/.*\(([0-9,]+),[0-9]{3}\/s\)$/\1/p' "$1" | tr -d , | xargs
}

# Arguments: title, event count, then those of ecstream. Prints the rate of every 2 s in thousands,
# the wall time with the JVM's start, and the CPU time.
time_command() {
  local log=$work_directory/command.log
  experiments/interfaces/thread_times.py "$2" "$ecstream" "${@:3}" "$config" &>"$log" ||
    tail -3 "$log"
  echo "$1: $(list_rates "$log"); $(tail -1 "$log")"
}

# Arguments: freight, gaussian or small, and options.
measure_import() {
  time_command "import $1" "${event_counts[$1]}" kafka import --bootstrap-server "$BROKER" \
    --topic "$1" --producer-id "import-$RANDOM$RANDOM" --until-end "${@:2}"
}

# Arguments: title, result count, then those of a command that reads a subscription.
time_subscriber() {
  local subscription=reader-$RANDOM$RANDOM
  $ecstream subscription create "$config" "$subscription" &>/dev/null
  time_command "$@" --subscription "$subscription" --count "$2"
}

measure_export() {
  time_subscriber "export $1" "${event_counts[$1]}" kafka export --bootstrap-server "$BROKER" \
    --topic output "${@:2}"
}

# Argument: a file name.
measure_produce() {
  time_command "produce $1" "${event_counts[${1%%.*}]}" produce \
    --producer-id "produce-$RANDOM$RANDOM" "$work_directory/$1"
}

measure_consume() {
  time_subscriber "consume $1" "${event_counts[$1]}" consume --output "$work_directory/results.csv"
  rm "$work_directory/results.csv"
}

measure_python() {
  install_python_client
  PYTHONPATH=$checkout/target/python "$python" clients/python/examples/measure_throughput.py \
    "$work_directory/cluster/cluster.yaml" $((event_counts[gaussian] / 2)) "$1" | xargs
}

# Times one of Kafka's own consumers and producers, without the start of their JVM.
measure_plain() {
  run_load consume "$1" $((event_counts[$1] / 4))
  run_load results output $((event_counts[freight] / 2))
}
