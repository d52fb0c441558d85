# Sourced by the scripts beside it. Sets JAVA_HOME to a Java 25 or newer, or exits with advice.
# shellcheck shell=bash

# Whether the directory holds that program of a new enough Java. Reading `release` starts no JVM.
is_java_25() {
  local line
  [[ -x $1/bin/$2 && -r $1/release ]] || return 1
  while read -r line; do
    if [[ $line =~ ^JAVA_VERSION=\"([0-9]+) ]]; then
      ((BASH_REMATCH[1] >= 25))
      return
    fi
  done <"$1/release"
  return 1
}

# The argument is the program that is needed: `java` to run, `javac` to build.
find_jdk() {
  local home on_path
  is_java_25 "${JAVA_HOME:-/nowhere}" "$1" && return
  on_path=$(readlink -f "$(command -v java)" 2>/dev/null || true)
  for home in "${on_path%/bin/java}" /usr/lib/jvm/* /opt/java/* \
    "${SDKMAN_DIR:-${HOME:-}/.sdkman}"/candidates/java/* "${HOME:-}"/.jdks/* \
    /{opt/homebrew,usr/local}/opt/openjdk{@25,}/libexec/openjdk.jdk/Contents/Home \
    "$(/usr/libexec/java_home -v 25+ 2>/dev/null || true)"; do
    if is_java_25 "$home" "$1"; then
      export JAVA_HOME=$home
      return
    fi
  done
  cat >&2 <<'ADVICE'
Forkline needs JDK 25 or newer, and found none. Install one, or point JAVA_HOME at it:
  Debian 13, Ubuntu  sudo apt-get install openjdk-25-jdk-headless
  Fedora, RHEL       sudo dnf install java-25-openjdk-devel
  macOS              brew install openjdk@25
  Anywhere           https://adoptium.net/temurin/releases/?version=25
ADVICE
  exit 69
}

need_maven() {
  find_jdk javac
  command -v mvn >/dev/null && return
  echo "Building Forkline needs Maven: sudo apt-get install maven, or brew install maven." >&2
  exit 69
}
