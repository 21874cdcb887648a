# shellcheck shell=bash
# Sourced by bin/ecstream. Creates the JDK's ahead-of-time caches, one per role and three for the
# commands, by running a small cluster under load (journal/start-time.md).

# On fewer cores, the training cluster takes minutes.
MIN_TRAINING_CORE_COUNT=8

# Prints the cache directory for the jars in $1. Its name depends on all that invalidates a cache:
# the JDK, and the jars with their paths and order.
get_cache_directory() {
  local checksum
  checksum=$(find "$JAVA_HOME/lib/modules" "$1/" -maxdepth 1 -type f -printf '%p %s %T@\n' | cksum)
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
  # shellcheck disable=SC2064
  trap "$(printf '%q cluster stop %q; rm -rf %q' "$ecstream" "$cluster" "$cluster")" EXIT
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
  rm events.csv
  terminate_training_nodes "$cluster"
}

# Creates cache directory $2 with the ecstream script $1, unless another process does so first.
# After a failure the directory holds only a log, so that no later command tries again.
create_caches() (
  local cache_directory=$2 training_directory
  mkdir -p "${cache_directory%/*}"
  exec 9>"${cache_directory%/*}/lock"
  flock 9
  [[ -d $cache_directory ]] && return
  echo "ecstream: creating ahead-of-time caches, once per build and JDK" >&2
  training_directory=$(mktemp -d "$cache_directory.XXXXXX")
  trap 'rm -rf "$training_directory"' EXIT
  export -f print_training_events run_training_cluster terminate_training_nodes
  if ! timeout --foreground 300 bash -ec 'run_training_cluster "$@"' bash "$1" "$training_directory" \
    </dev/null >"$training_directory/training.log" 2>&1 9>&-; then
    rm -f "$training_directory"/*.aot*
    echo "ecstream: continuing without the caches; see $cache_directory/training.log," \
      "and delete that directory to try again" >&2
  fi
  sync "$training_directory"/*
  chmod -R a+rX "$training_directory"
  mv "$training_directory" "$cache_directory"
  # The previous directory stays, so that two JDKs in alternating use are each trained once.
  find "${cache_directory%/*}" -mindepth 1 -maxdepth 1 -type d ! -samefile "$cache_directory" \
    -printf '%T@ %p\0' | sort -zrn | tail -zn +2 | cut -zd ' ' -f 2- | xargs -0r rm -rf
)
