# Kafka steps of the measurements. The caller sets work_directory and runs in the repository's root.
source bin/find-java.sh
select_java_home javac
port=${BROKER_PORT:-9792}
export BROKER=${BROKER_HOST:-127.0.0.1}:$port
ecstream=bin/ecstream
config=--config=$work_directory/cluster/cluster.yaml
TIMEFORMAT='(%1R s, CPU %0U+%0S)'

load_java=("$JAVA_HOME/bin/java" --sun-misc-unsafe-memory-access=allow
  --enable-native-access=ALL-UNNAMED -XX:+UseParallelGC -XX:+UseTransparentHugePages
  -Dorg.slf4j.simpleLogger.defaultLogLevel=error)
libraries='target/launch/lib/*:target/launch/lib/kafka/*'
load_command=("${load_java[@]}" -Xms2g -Xmx2g -XX:+AlwaysPreTouch -cp "$libraries"
  experiments/kafka/KafkaLoad.java)

run_load() {
  "${load_command[@]}" "$@"
}

# Sets broker_pid. The optional argument names the broker. BROKER_SETTINGS overrides properties.
start_broker() {
  local name=${1:-broker}
  [[ -d target/broker ]] || mvn -q -f experiments/kafka/broker.xml dependency:copy-dependencies \
    -DoutputDirectory="$PWD/target/broker"
  cat >"$work_directory/$name.properties" <<END
node.id=1
process.roles=broker,controller
listeners=PLAINTEXT://$BROKER,CONTROLLER://127.0.0.1:$((port + 1))
controller.listener.names=CONTROLLER
controller.quorum.voters=1@127.0.0.1:$((port + 1))
log.dirs=${broker_directory:-$work_directory}/$name
group.initial.rebalance.delay.ms=0
offsets.topic.replication.factor=1
transaction.state.log.replication.factor=1
transaction.state.log.min.isr=1
${BROKER_SETTINGS:-}
END
  # The pause goal is that of Kafka's own start script.
  local java=("$JAVA_HOME/bin/java" -Xms2g -Xmx2g -XX:MaxGCPauseMillis=20 -cp 'target/broker/*')
  "${java[@]}" kafka.tools.StorageTool format -t test -c "$work_directory/$name.properties" \
    &>"$work_directory/$name.log"
  "${java[@]}" "-Xlog:gc:$work_directory/$name.gc" kafka.Kafka "$work_directory/$name.properties" \
    &>>"$work_directory/$name.log" &
  broker_pid=$!
}
