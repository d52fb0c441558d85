#!/bin/sh
# Every command of the checker's pools. It notes each run in a file of its workflow's, and does what its step's name says.
read -r args
runs=runs/$FORKLINE_WORKFLOW
echo "$POOL $FORKLINE_STEP ${FORKLINE_SPECULATIVE:-false}" >>"$runs"
case $FORKLINE_STEP in
  refuses)
    echo "no such service" >&2
    exit 5
    ;;
  crashes) exit 1 ;;
  stumbles) [ "$(wc -l <"$runs")" -gt 1 ] || exit 1 ;;
  hangs)
    sleep 59 &
    echo $! >"$runs.child"
    wait
    ;;
  dawdles) sleep 0.3 ;;
esac
printf '{"pool": "%s", "inherited": "%s", "args": %s}\n' "$POOL" "${FORKLINE_PRIVATE:-}" "$args"
