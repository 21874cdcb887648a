#!/usr/bin/env bash
# Builds ecstream and the benchmark if a source file has changed.
set -euo pipefail
cd "$(dirname "$0")"

version=$(../../../bin/ecstream --version)
if [[ ! -f target/build.stamp ||
  -n $(find pom.xml ./*/pom.xml benchmark/src ../../../target/launch/timestamp -newer target/build.stamp) ]]; then
  mvn --batch-mode --quiet --projects broker,benchmark --also-make compile \
    "-Decstream.version=${version#ecstream }" >&2
  mkdir -p target && touch target/build.stamp
fi
