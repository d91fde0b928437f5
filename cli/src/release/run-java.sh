# shellcheck shell=bash
# Sourced by both launchers: the JVM's options, and how to start it with them.

options=(--enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow)
# The JVM would print its warnings on standard output, amid JSON and CSV.
options+=(-Xlog:disable -Xlog:all=warning:stderr)

# Replaces the options by those in a file.
read_options() {
  read -rd '' -a options < <(grep -v '^[[:space:]]*#' "$1") || true
}

exec_java() {
  # The JVM refuses to start with two collectors, so the user's takes the place of ours.
  # The class archive fits only ours.
  local i collector='-XX:\+Use(Serial|Parallel|G1|Z|Shenandoah|Epsilon)GC'
  if [[ "${TALLYHALL_JAVA_OPTS:-} ${JAVA_TOOL_OPTIONS:-} ${JDK_JAVA_OPTIONS:-} ${_JAVA_OPTIONS:-}" =~ $collector ]]; then
    for i in "${!options[@]}"; do
      [[ ! ${options[i]} =~ $collector|SharedArchiveFile ]] || unset 'options[i]'
    done
  fi
  set -f
  # shellcheck disable=SC2086 # The variable holds several words.
  exec "$JAVA_HOME/bin/java" "${options[@]}" ${TALLYHALL_JAVA_OPTS:-} "$@"
}
