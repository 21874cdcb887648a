# shellcheck shell=bash
# Sourced by the other scripts.

REQUIRED_JAVA_VERSION=25

# Succeeds if directory $1 holds Java REQUIRED_JAVA_VERSION or newer, with the tool bin/$2.
is_suitable_java_home() {
  [[ -x $1/bin/$2 && -r $1/release ]] &&
    [[ $(<"$1/release") =~ JAVA_VERSION=\"([0-9]+) ]] &&
    ((BASH_REMATCH[1] >= REQUIRED_JAVA_VERSION))
}

# Exports JAVA_HOME as the first suitable installation with the tool $1 (java or javac), or exits.
select_java_home() {
  local tool=$1 path_java candidate
  path_java=$(readlink -f "$(command -v java)" 2>/dev/null) || true
  for candidate in "${JAVA_HOME:-}" "${path_java%/bin/java}" /usr/lib/jvm/* /usr/java/* /opt/java/* \
    /opt/*jdk* "${HOME:-}"/.sdkman/candidates/java/* "${HOME:-}"/.jdks/*; do
    if [[ -n $candidate ]] && is_suitable_java_home "$candidate" "$tool"; then
      export JAVA_HOME=$candidate
      return
    fi
  done
  echo "ecstream: JDK $REQUIRED_JAVA_VERSION or newer is required, but none is in JAVA_HOME, PATH" \
    "or /usr/lib/jvm. Install one, such as Temurin $REQUIRED_JAVA_VERSION from" \
    "https://adoptium.net, and set JAVA_HOME to it." >&2
  exit 1
}

require_maven() {
  if ! command -v mvn >/dev/null; then
    echo "ecstream: building requires Maven 3.8 or newer, but mvn is not in PATH." >&2
    exit 1
  fi
}
