# Profiles the JVMs of measure.sh with async-profiler. The caller sets work_directory and part_pids.
readonly PROFILE_SECONDS=8 PROFILE_INTERVAL_MILLIS=5
readonly PROFILER_LIBRARY=$PWD/target/profiler/linux-x64/libasyncProfiler.so

download_profiler() {
  [[ -f $PROFILER_LIBRARY ]] || mvn -q -f experiments/kafka/broker.xml dependency:unpack \
    -Dartifact=tools.profiler:async-profiler:4.6 -DoutputDirectory="$PWD/target/profiler"
}

# Writes the collapsed stacks of the first process of each part to PART.stacks.
profile_parts() {
  local part pid
  for part in "${!part_pids[@]}"; do
    read -r pid _ <<<"${part_pids[$part]}"
    {
      "$JAVA_HOME/bin/jcmd" "$pid" JVMTI.agent_load "$PROFILER_LIBRARY" \
        "\"start,event=ctimer,interval=${PROFILE_INTERVAL_MILLIS}ms,threads\""
      sleep $PROFILE_SECONDS
      "$JAVA_HOME/bin/jcmd" "$pid" JVMTI.agent_load "$PROFILER_LIBRARY" \
        "\"stop,collapsed,file=$work_directory/$part.stacks\""
    } &>/dev/null &
  done
  wait
}

# Prints the cores of the busiest thread pools and of the busiest frames of the parts in "$@".
report_profiles() {
  local part kind
  for part in "$@"; do
    printf '%s' "$part"
    for kind in thread frame; do
      awk -v kind=$kind -v scale=$((PROFILE_SECONDS * 1000 / PROFILE_INTERVAL_MILLIS)) '
        {
          sample_count = $NF
          sub(/ [0-9]+$/, "")
          frame_count = split($0, frames, ";")
          name = frames[kind == "thread" ? 1 : frame_count]
          gsub(kind == "thread" ? "^.|kafka-| [|].*|[-#]?[0-9]+| tid=.*" : "^.*/", "", name)
          sums[substr(name, length(name) > 24 ? length(name) - 23 : 1)] += sample_count
        }
        END { for (name in sums) printf "%.2f %s\n", sums[name] / scale, name }' \
        "$work_directory/$part.stacks" | sort -rn | head -n 5 | sed 's/^0//' | paste -sd, |
        sed 's/^/ /'
    done
  done
}
