# shellcheck shell=bash
# Compiles the server's tests at HEAD, so that they run without Maven. Sourced by this directory's
# and planted-bugs' run. JAVA_HOME must be a JDK 25.

# As in the Surefire configuration of pom.xml.
test_jvm_options=(-ea -XX:FreqInlineSize=70 --add-modules=jdk.incubator.vector
  --enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow)

# Sets build_directory, which has the sources and classes of HEAD, and class_path. The directory
# is under target/, and later calls on the same commit reuse it.
build_server_tests() {
  local root
  root=$(git -C "$(dirname "${BASH_SOURCE[0]}")" rev-parse --show-toplevel)
  build_directory=$root/target/server-tests/$(git -C "$root" rev-parse --short HEAD)
  if [[ ! -f $build_directory/class-path ]]; then
    mkdir -p "$build_directory"
    git -C "$root" archive HEAD | tar --extract --directory "$build_directory"
    (
      cd "$build_directory"
      local plugin=org.apache.maven.plugins:maven-dependency-plugin:3.8.1 junit_version
      junit_version=$(grep --after-context=1 junit-bom pom.xml | grep -Eo '[0-9]+(\.[0-9]+)+')
      mvn --quiet --batch-mode --projects server --also-make test-compile "$plugin:build-classpath" \
        -Dmdep.outputFile=target/dependencies
      mvn --quiet --batch-mode --non-recursive "$plugin:copy" -DoutputDirectory=launcher-jar \
        "-Dartifact=org.junit.platform:junit-platform-launcher:$junit_version"
      echo "$PWD/server/target/test-classes:$PWD/server/target/classes:$PWD/launcher-jar/*:$(<server/target/dependencies)" >class-path
    ) >&2
  fi
  class_path=$(<"$build_directory/class-path")
}
