#!/usr/bin/env bash
# Times the interfaces of several checkouts in turn, each on a new cluster of its own release, and
# checks every result. Run it in the repository's root:
#   compare.sh INPUT_CSV SHIFTED_COLUMN COPY_COUNT ROUND_COUNT CHECKOUT...
# The small input has 1,000 rows of INPUT_CSV, and the large one COPY_COUNT copies of it. Each copy
# adds 1 to the numeric feature SHIFTED_COLUMN. The first checkout's 'job init' writes the job.
set -euo pipefail
mkdir -p target
WORK_DIRECTORY=$(mktemp --directory "$PWD/target/comparison-XXXX")
source experiments/interfaces/functions.sh
for checkout in "${@:5}"; do
  "$checkout/bin/ecstream" --version >/dev/null
  install_python_client
done
start_broker
trap 'kill -KILL $broker_pid; rm -rf "$work_directory"' EXIT
"$JAVA_HOME/bin/javac" -proc:none -d "$work_directory/classes" -cp "$libraries" \
  -sourcepath experiments/kafka experiments/kafka/KafkaLoad.java
export CLASSPATH=$work_directory/classes:$libraries JAVA_HOME
"$python" experiments/interfaces/compare_checkouts.py "$work_directory" "$@"
