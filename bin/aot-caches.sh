# shellcheck shell=bash
# Sourced by bin/ecstream and by AotCacheCreator. Creates the JDK's ahead-of-time caches, one per
# role and three for the commands, by running a small cluster under load (journal/cache-training.md).

TRAINING_TIMEOUT_SECONDS=600

# Prints the cache directory for the jars in $1. Its name depends on all that invalidates a cache:
# the JDK, and the jars with their paths and order.
get_cache_directory() {
  local checksum
  checksum=$(find "$JAVA_HOME/lib/modules" "$1/" -maxdepth 1 -type f -printf '%p %s %T@\n' | sort | cksum)
  echo "$1/aot/${checksum%% *}"
}

# Terminates the nodes of cluster directory $1, and waits until they have written their caches.
# 'cluster stop' would kill them after 10 s.
terminate_training_nodes() {
  local pids pid
  pids=$(cut -d ' ' -f 1 "$1"/run/*.pid)
  # shellcheck disable=SC2086
  kill $pids
  for pid in $pids; do
    while [[ -e /proc/$pid/exe ]]; do sleep 0.1; done
  done
}

# Prints an input CSV with the common kinds of fields.
print_training_events() {
  awk 'BEGIN {
    print "stream,event_id,label,ratio,count,sparse,flag"
    for (id = 0; id < 200000; id++)
      print "depot" id % 9 "," id "," (id % 20 ? int(2 * rand()) : "") "," rand() - 0.5 "," \
        int(999 * rand()) "," (id % 3 ? 99 * rand() : "") "," id % 2
  }'
}

# Writes the caches to directory $2, with the ecstream script $1. Needs a shell of its own.
run_training_cluster() {
  local ecstream=$1 output_directory=$2 heap_options='-Xms512m -Xmx512m'
  local cluster=$output_directory/cluster
  # Cached machine code crashes on a CPU that lacks one of its instructions (JDK-8388703).
  export JDK_AOT_VM_OPTIONS='-XX:+UnlockDiagnosticVMOptions -XX:-AOTAdapterCaching -XX:-AOTStubCaching'
  export ECSTREAM_AOT_CACHES=off ECSTREAM_JAVA_OPTIONS='' \
    ECSTREAM_CONTROLLER_JAVA_OPTIONS='-Xms128m -Xmx128m' ECSTREAM_PROCESSOR_JAVA_OPTIONS='' \
    ECSTREAM_SOURCE_JAVA_OPTIONS=$heap_options ECSTREAM_SINK_JAVA_OPTIONS=$heap_options
  # Relative paths, because ECSTREAM_JAVA_OPTIONS is split at spaces.
  cd "$output_directory" || return
  print_training_events >events.csv
  ECSTREAM_JAVA_OPTIONS=-XX:AOTCacheOutput=run.aot "$ecstream" run events.csv &
  local run_pid=$!
  "$ecstream" bench --print-job >job.yaml
  ECSTREAM_JAVA_OPTIONS='-Decstream.aot.directory=. -Decstream.aot.training=true' \
    "$ecstream" cluster start "$cluster" --job job.yaml --code 2+1
  ECSTREAM_JAVA_OPTIONS=-XX:AOTCacheOutput=command.aot \
    "$ecstream" subscription list --config "$cluster" --json &
  ECSTREAM_JAVA_OPTIONS='-Xms1g -Xmx1g -XX:AOTCacheOutput=bench.aot' \
    "$ecstream" bench --config "$cluster/cluster.yaml" --rate 50000 --warm-up 0 --duration 2
  wait $!
  wait "$run_pid"
  terminate_training_nodes "$cluster"
}

# Run by the leader of the training's process group. Kills the group when standard input closes,
# and fails the training at its timeout.
start_training_watchdog() {
  {
    read -r -t "$TRAINING_TIMEOUT_SECONDS" || (($? > 128)) || kill -KILL 0
    echo "the training timed out after $TRAINING_TIMEOUT_SECONDS s"
    kill -TERM 0
  } <&0 &
}

# Kills process group $1, and waits until it is gone. The wait is bounded, because zombies count.
kill_process_group() {
  local attempt
  # The redirection also hides the shell's notice of the killed job.
  for ((attempt = 0; attempt < 100; attempt++)); do
    kill -KILL -- "-$1" || return 0
    sleep 0.05
  done 2>/dev/null
}

# Creates cache directory $2 with the ecstream script $1. Needs a shell of its own, whose caller
# holds the lock and keeps standard input open. After a failure the directory holds only a log, so
# that no later command tries again unasked. An interruption leaves nothing, and exits with 130.
create_caches() {
  local cache_directory=$2 parent_directory=${2%/*} exit_code=0
  rm -rf "$cache_directory" "$parent_directory"/training.*
  trap 'exit 130' INT TERM HUP
  trap 'trap "" INT TERM HUP; [[ -z $! ]] || kill_process_group $!; rm -rf "$training_directory"' EXIT
  training_directory=$(mktemp -d "$parent_directory/training.XXXXXX")
  export TRAINING_TIMEOUT_SECONDS
  export -f print_training_events run_training_cluster terminate_training_nodes \
    start_training_watchdog
  # Job control gives the training a process group, which its nodes and their child JVMs share.
  set -m
  bash -ec 'start_training_watchdog; run_training_cluster "$@" </dev/null' \
    bash "$1" "$training_directory" >"$training_directory/training.log" 2>&1 &
  set +m
  wait $! 2>/dev/null || exit_code=$?
  kill_process_group $!
  # SIGKILL, from the watchdog.
  ((exit_code != 137)) || exit 130
  rm -rf "$training_directory"/{cluster,events.csv}
  ((exit_code == 0)) || rm -f "$training_directory"/*.aot*
  sync "$training_directory"/*
  chmod -R a+rX "$training_directory"
  mv "$training_directory" "$cache_directory"
  # The previous directory stays, so that two JDKs in alternating use are each trained once.
  find "$parent_directory" -mindepth 1 -maxdepth 1 -type d ! -samefile "$cache_directory" \
    -printf '%T@ %p\0' | sort -zrn | tail -zn +2 | cut -zd ' ' -f 2- | xargs -0r rm -rf
  ((exit_code == 0))
}
