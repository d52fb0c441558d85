#!/usr/bin/env bash
# The commands of a fault run's pool: site.sh run|hang|serve. Each effect is a line of the file "effects".

note() { echo "$id $step $1" >>effects; }
field() { sed -nE "s/.*\"$1\":\"?([^\",}]*).*/\1/p" <<<"$line"; }

# Like curl in a retry loop, it takes a failure to print for a failure to act.
act() {
  until note acted && sleep 0.5 && seq 20000 >&2; do sleep 1; done
}

# Like most servers, it exits as soon as its input ends, even in mid-call.
call() {
  id=$(field workflow) step=$(field name)
  act
  read -r -t 0.5
  (($? > 128)) || exit
  if [[ $step == launch ]]; then
    # shellcheck disable=SC2016
    setsid sh -c 'sleep 5; echo "$0 lasted" >>effects' "$id $step" &>/dev/null &
  fi
  note ended
  local failed=false
  [[ $step != refuse ]] || failed=true
  answer "{\"structuredContent\":{\"workflow\":\"$id\"},\"isError\":$failed}"
}

answer() { echo "{\"jsonrpc\":\"2.0\",\"id\":$(field id),\"result\":$1}"; }

id=$FORKLINE_WORKFLOW step=$1
case $1 in
  run) act && sleep 0.5 && cat && note ended ;;
  hang)
    (note acted && exec sleep 3600) || note acted &
    wait
    ;;
  serve)
    while read -r line; do
      case $(field method) in
        initialize) answer '{}' ;;
        tools/call) call ;;
      esac
    done
    ;;
esac
