# Sourced after checks.sh. Builds the product and its tests once, and runs tests without Maven.
# shellcheck shell=bash disable=SC2154
source bin/jdk.sh
need_maven

# Linux shares the cores among sessions, and each node of `forkline up` is one. In one session, all
# the tests together would get a single node's share. But `nice` works only within a session, and few
# cores need it, so that lint and the simulator fill the time in which other tests wait.
own_share=(env)
if [[ $OSTYPE == linux* && ($cores -ge 4 || -n ${OWN_CORES:-}) ]]; then own_share=(setsid --wait); fi

# As in pom.xml. With these, no S3 client in a test uses your credentials, or asks a metadata service for some.
export AWS_ACCESS_KEY_ID=forkline-test AWS_SECRET_ACCESS_KEY=forkline-test-secret AWS_REGION=us-east-1 AWS_EC2_METADATA_DISABLED=true

build() {
  # The optimizing compiler would double the cost of so short a run.
  export MAVEN_OPTS="-XX:TieredStopAtLevel=1 -XX:+UseSerialGC ${MAVEN_OPTS:-}"
  # Tests of the product run bin/forkline, which must find nothing to build.
  bin/forkline --version &&
    mvn -B -q -T1C -Dquick -DskipTests package dependency:build-classpath -Dmdep.outputFile=target/classpath
}

build_once() {
  [[ -e $CHECKS/build.log.ok ]] || check build build
}

class_path() { echo "$1/target/test-classes:$1/target/classes:$(<"$1/target/classpath")"; }

# junit MODULE_PATH OPTION...: the options are those of JUnit's console launcher. Classes in $AHEAD come first.
junit() {
  local module=$1 java=() stories=$((cores * 4 < 24 ? cores * 4 : 24)) limit=1800
  shift
  # The simulator's seeds take about an hour of one core.
  if [[ ${module##*/} == sim ]] && ((cores < 8)); then limit=$((limit * 8 / cores)); fi
  # `timeout` stays in the terminal's session, and passes on an interrupt. At SIGQUIT, a JVM prints its threads.
  [[ $OSTYPE != linux* ]] || java+=(timeout --foreground --signal=QUIT --kill-after=10 "${LIMIT_SECONDS:-$limit}")
  [[ ${module##*/} == sim ]] || java+=("${own_share[@]}")
  case ${module##*/} in
    # It keeps every core busy, so it gives way to clusters, which fail when starved.
    sim) java+=(nice -n 19 "$JAVA_HOME/bin/java" -XX:+UseParallelGC -Xmx4g) ;;
    # Its stories compute for long enough to earn back the optimizing compiler.
    core) java+=("$JAVA_HOME/bin/java" -XX:+UseSerialGC) ;;
    # More stories at once would starve their cluster, until it rightly takes its own workers for lost.
    e2e) java+=("$JAVA_HOME/bin/java" -XX:TieredStopAtLevel=1
      "-Djunit.jupiter.execution.parallel.config.fixed."{parallelism,max-pool-size}"=$stories") ;;
    *) java+=("$JAVA_HOME/bin/java" -XX:TieredStopAtLevel=1) ;;
  esac
  cd "$module" &&
    "${java[@]}" -ea --enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow \
      "-DonFirstFailure=${ON_FIRST_FAILURE:-true}" "-DsmallDisk=${SMALL_DISK:-}" -cp "${AHEAD:+$AHEAD:}$(class_path "$module")" \
      org.junit.platform.console.ConsoleLauncher execute --disable-banner --disable-ansi-colors --details=testfeed "$@"
}

modules() { find . -maxdepth 5 -path '*/src/test/java' -not -path '*/target/*' | sed 's|^\./||; s|/src/test/java||' | sort; }

# test_files MODULE: the sources that Maven would take for tests.
test_files() {
  find "$1/src/test/java" -name '*Test.java' -o -name 'Test*.java' -o -name '*Tests.java' -o -name '*TestCase.java' | sort
}
