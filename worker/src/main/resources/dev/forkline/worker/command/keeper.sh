# shellcheck shell=sh
# Holds the output, errors and input of one program, and takes over when its own input ends.
# This text shows in the list of processes, so it has no word by which one might kill a node.
trap '' HUP INT TERM PIPE
exec 3<"$1" 4<"$2" 5>"$3"
echo
exec >/dev/null

# Each whole line is: HAS_INPUT PID DUE_AT IS_TIME_OUT WILL [PIDFD]. An empty one dismisses it.
# DUE_AT is an uptime, in hundredths of a second.
set --
while read -r line; do
  # shellcheck disable=SC2086
  set -- $line
  [ "$1" = true ] || exec 5>&-
  [ -z "$6" ] || [ -h /proc/$$/fd/6 ] || command exec 6<"$6"
done 2>/dev/null
[ -n "$5" ] || exit 0
stopped=false

cat <&4 5>&- 2>/dev/null &
if [ "$2" != 0 ]; then
  # Most programs end by themselves and leave nothing, so they need no JVM.
  exec 5>&-
  cat <&3 2>/dev/null &
  [ "$1" = false ] || sleep 2 # An idle server exits at the end of its input.
  while [ -e "/proc/$2/exe" ] && read -r now _ </proc/uptime && [ "${now%.*}${now#*.}" -lt "$3" ]; do
    sleep 0.2
  done
  # On busy cores, a JVM can take many seconds to start.
  if [ "$4" = true ] && [ -e "/proc/$2/exe" ] && kill -STOP "-$2" 2>/dev/null; then
    stopped=true
  else
    grep -qs " $2 " /proc/[0-9]*/stat || exit 0
  fi
fi
"$JVM" -Xms2m -Xmx256m -XX:+UseSerialGC -XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=1 \
  -XX:-UsePerfData --enable-native-access=ALL-UNNAMED "$MAIN" "$5" &
exec 5>&- 2>/dev/null
# A program that succeeded just before it was to be stopped keeps what it has left.
if wait $!; then last=CONT; else last=KILL; fi
[ $stopped = false ] || kill "-$last" "-$2"
exec cat <&3
