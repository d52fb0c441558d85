# Sourced by checks.sh. Runs entries side by side, longest first.
# shellcheck shell=bash disable=SC2154

# The numbers of the cores that this script may use.
allowed_cores() {
  if [[ $OSTYPE != linux* ]]; then seq "$cores"; return; fi
  taskset -cp $$ | sed 's/.*: //' | tr , '\n' | awk -F- '{ for (i = $1; i <= $NF; i++) print i }'
}

# Holds each entry back until enough cores are free, and puts their numbers before it. The free cores wait in a pipe.
hand_out_cores() {
  local wanted command own core i
  allowed_cores >&8
  while read -r wanted command; do
    own=
    for ((i = 0; i < wanted && i < cores; i++)); do
      read -r core <&8
      own+=,$core
    done
    echo "${own#,} $command"
  done
}

# Each line of the input is "SECONDS CORES COMMAND...", and gets that many cores to itself, or all if there are fewer.
# With JOBS set, that many run at once instead, and share all the cores.
queue() {
  local entries free=$CHECKS/free-cores.$$ status=0
  entries=$(sort -srn | cut -d' ' -f2-)
  time_syncs </dev/null &>/dev/null &
  local timer=$!
  if [[ -n ${JOBS:-} ]]; then
    cut -d' ' -f2- <<<"$entries" | xargs -L1 -P"$JOBS" env || status=1
  else
    mkfifo "$free"
    hand_out_cores <<<"$entries" 8<>"$free" | xargs -L1 -P"$cores" bin/on-cores "$free" || status=1
    rm "$free"
  fi
  kill $timer 2>/dev/null || true
  return $status
}
