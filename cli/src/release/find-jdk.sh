# shellcheck shell=bash
# Sourced by both launchers. Each function exports JAVA_HOME for Java 25 or later, or exits.

# For building.
find_jdk() {
  find_java_with javac "JDK 25"
}

# For running: a JRE will do.
find_runtime() {
  find_java_with java "Java 25 (a JRE or a JDK)"
}

find_java_with() {
  local home version on_path
  on_path=$(readlink -f "$(command -v java)" 2>/dev/null || true)
  for home in "${JAVA_HOME:-}" "${on_path%/bin/java}" /usr/lib/jvm/* /usr/java/* /opt/java/* \
    /opt/*jdk* /opt/*jre* "${HOME:-}"/.sdkman/candidates/java/* "${HOME:-}"/.jdks/* \
    /Library/Java/JavaVirtualMachines/*/Contents/Home \
    /opt/homebrew/opt/openjdk*/libexec/openjdk.jdk/Contents/Home; do
    [[ -x $home/bin/$1 && -r $home/release ]] || continue
    version=$(sed -n 's/^JAVA_VERSION="\([0-9]*\).*/\1/p' "$home/release")
    if ((${version:-0} >= 25)); then
      export JAVA_HOME=$home
      return
    fi
  done
  echo "tallyhall needs $2: install it from https://adoptium.net, or set JAVA_HOME to it" >&2
  exit 1
}
