# shellcheck shell=bash
# Runs a user's programs on a local cluster. Sourced by this directory's check and by
# ../upgrade/check-release. $flights is a gzipped CSV file whose columns are stream, an integer
# event_id, label and numeric features.

program_directory=$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")

# Prints the header and $2 rows of $flights, from the row index $1 on.
print_rows() {
  gzip -dc "${flights:?}" | awk -v first="$1" -v count="$2" 'NR == 1 || (NR - 2 >= first && NR - 2 < first + count)'
}

# Prints the comma-separated API addresses of the nodes with the role $2 in the cluster directory $1.
print_api_addresses() {
  sed -n "s/.*role: $2,.*api_address: '\([^']*\)'.*/\1/p" "$1/cluster.yaml" | paste -sd,
}

# Sends java.csv and python.csv to the cluster directory $1, and writes the results that the two
# clients read to java.out and python.out. $2 is the java command, $3 its class path, and $4 the
# python command. ecstream must be in PATH.
run_client_programs() {
  ecstream subscription create --config "$1" --at-end java
  timeout 300 "$2" --enable-native-access=ALL-UNNAMED -cp "$3" "$program_directory/SendAndRead.java" "$(print_api_addresses "$1" source)" \
    "$(print_api_addresses "$1" sink)" java.csv java >java.out
  ecstream subscription create --config "$1" --at-end python
  timeout 300 "$4" "$program_directory/send_and_read.py" "$1/cluster.yaml" python.csv python >python.out
}

# Fails unless the result file $1 ends with the ids and predictions of java.out and python.out.
compare_client_results() {
  local result_count
  result_count=$(tail --quiet --lines=+2 java.csv python.csv | wc --lines)
  diff <(awk -F, '{ printf "%s,%.17g\n", $1, $2 }' java.out python.out) <(
    awk -F, 'NR == 1 { for (i = 1; i <= NF; i++) column[$i] = i; next }
      { printf "%s,%.17g\n", $column["event_id"], $column["probability"] }' "$1" | tail --lines="$result_count"
  ) | head
  echo "The clients read the $result_count results that consume wrote"
}
