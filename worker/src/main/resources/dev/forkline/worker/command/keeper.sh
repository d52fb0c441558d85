# shellcheck shell=sh
# Holds the output, errors and input of one program, and takes over when its own input ends.
# This text shows in the list of processes, so it has no word by which one might kill a node.
trap '' HUP INT TERM PIPE
exec 3<"$1" 4<"$2" 5>"$3"
echo
exec >/dev/null

# Each whole line is: HAS_INPUT PID DUE_AT_UPTIME WILL [PIDFD]. An empty one dismisses it.
set --
while read -r line; do
  # shellcheck disable=SC2086
  set -- $line
  [ "$1" = true ] || exec 5>&-
  [ -z "$5" ] || [ -h /proc/$$/fd/6 ] || command exec 6<"$5"
done 2>/dev/null
[ -n "$4" ] || exit 0

cat <&4 5>&- 2>/dev/null &
if [ "$2" != 0 ]; then
  # Most programs end by themselves and leave nothing, so they need no JVM.
  exec 5>&-
  cat <&3 2>/dev/null &
  [ "$1" = false ] || sleep 2 # An idle server exits at the end of its input.
  while [ -e "/proc/$2/exe" ] && read -r now _ </proc/uptime && [ "${now%.*}" -lt "$3" ]; do
    sleep 0.2
  done
  grep -qs " $2 " /proc/[0-9]*/stat || exit 0
fi
"$JVM" -Xms2m -Xmx256m -XX:+UseSerialGC -XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=1 \
  -XX:-UsePerfData --enable-native-access=ALL-UNNAMED "$MAIN" "$4" &
exec 5>&- 2>/dev/null
wait $!
exec cat <&3
