# Sourced by checks.sh. Records what it takes to trace a failure that may not come again. Most of it needs Linux.
# shellcheck shell=bash

# Notes once a second how long a small write takes to sync, on the disk that holds the tests' data.
time_syncs() {
  [[ $OSTYPE == linux* ]] || return 0
  local began
  probe=$(mktemp)
  trap 'rm -f "$probe"' EXIT
  while sleep 1 && kill -0 $$; do
    began=$(date +%s%3N)
    dd if=/dev/zero of="$probe" bs=4k count=1 conv=fsync status=none
    echo "$((began / 1000)) $(date -u +%T) $(($(date +%s%3N) - began)) ms" >>"$CHECKS/syncs"
  done
}

# slowest_syncs SECONDS: of those that began in the last so many seconds.
slowest_syncs() {
  awk -v since=$(($(date +%s) - $1)) '$1 >= since { print $3, $4, "until", $2 }' "$CHECKS/syncs" 2>/dev/null |
    sort -rn | sed -n 1,3p | paste -sd, - | sed 's/,/, /g'
}

# The hundredths of a second for which the cores in $OWN_CORES have worked so far.
busy_ticks() {
  awk -v own=",$OWN_CORES," 'index(own, "," substr($1, 4) ",") && /^cpu[0-9]/ { sum += $2 + $3 + $4 + $7 + $8 + $9 }
    END { print sum }' /proc/stat
}

# What the running check has started, however far it has detached. The check's own shell is not among them.
started_processes() {
  env -u CHECK_LOG grep -lzxF "CHECK_LOG=$CHECK_LOG" /proc/[0-9]*/environ 2>/dev/null | cut -d/ -f3
}

# Writes the threads of each JVM that the running check has started beside its log. Only the second form has virtual threads.
dump_threads() {
  local pid file dumps=()
  for pid in $(started_processes); do
    [[ $(readlink "/proc/$pid/exe") == */java ]] || continue
    file=$CHECK_LOG.threads/$(date -u +%H%M%S)-$pid
    mkdir -p "${file%/*}"
    {
      tr '\0' ' ' <"/proc/$pid/cmdline" | cut -c1-300
      timeout 15 "$JAVA_HOME/bin/jcmd" "$pid" Thread.print &&
        timeout 15 "$JAVA_HOME/bin/jcmd" "$pid" Thread.dump_to_file "$file.all"
    } &>"$file" &
    dumps+=($!)
  done
  for pid in ${dumps[@]+"${dumps[@]}"}; do wait "$pid" || true; done
}

# The temporary folders that JUnit has kept, since their test did not pass.
kept_folders() { sed -nE 's|.*Skipping cleanup of temp dir (/[^ ]*/junit-?[0-9]+) .*|\1|p' "$CHECK_LOG" | sort -u; }

# with_evidence COMMAND...: runs tests. Then it ends what they have left running, which would take the next entry's cores.
with_evidence() {
  local began=$SECONDS status=0 pid
  "$@" || status=$?
  if ((status == 0)); then
    kept_folders | xargs rm -rf # Of tests that were skipped half-way.
  else
    dump_threads
    kept_folders | sed 's/^/Its files are kept in /'
    [[ ! -d $CHECK_LOG.threads ]] || echo "Thread dumps are in $CHECK_LOG.threads."
    echo "It ended at $(date -u +%T) UTC. The disk's slowest syncs meanwhile: $(slowest_syncs $((SECONDS - began)))."
  fi
  for pid in $(started_processes); do kill -KILL "$pid" 2>/dev/null; done
  return $status
}
