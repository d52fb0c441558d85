#!/usr/bin/env bash
# Runs a workflow with curl, and prints its events until it ends, going on at another coordinator
# if one fails. It exits with 0 if the workflow completed, 3 if it ended otherwise, 1 if it was
# refused, and 5 if no coordinator answers.
#
#   export FORKLINE_ADDRESS=http://127.0.0.1:7400,http://127.0.0.1:7403 FORKLINE_TOKEN=...
#   ./run.sh inc-4711 '{"runbook": "checkout-errors", "input": {"service": "checkout"}}'
set -euo pipefail
id=${1:?the workflow id} submission=${2:?the submission, as JSON}
[[ $id =~ ^[A-Za-z0-9][A-Za-z0-9._:-]*$ ]] || { echo "That is not a workflow id." >&2; exit 2; }
path=/v1/namespaces/${FORKLINE_NAMESPACE:-default}/workflows/$id
IFS=, read -ra nodes <<<"$FORKLINE_ADDRESS"
node=0 failures=0

# The token comes through a pipe, so that `ps` does not show it.
api() {
  curl --silent --show-error --connect-timeout 5 --max-time 60 \
    ${FORKLINE_CA:+--cacert "$FORKLINE_CA"} \
    --header @<(echo "Authorization: Bearer $FORKLINE_TOKEN") "$@"
}

move_on() {
  ((++failures < 30)) || { echo "No coordinator answered." >&2; exit 5; }
  node=$(((node + 1) % ${#nodes[@]}))
  sleep 1
}

# The id makes this safe to repeat. After a try with no clear answer, a refusal proves nothing.
refused=1
while :; do
  answer=$(api --request PUT --header 'Content-Type: application/json' --data-raw "$submission" \
    --write-out '\n%{http_code}' "${nodes[node]}$path") || answer=$'\n'$?
  case ${answer##*$'\n'} in
    20[01]) break ;;
    7 | 429) ;; # curl's 7 is for a connection that was never made.
    40[0-79] | 41?) echo "${answer%$'\n'*}" >&2; exit "$refused" ;;
    *) refused=5 ;;
  esac
  move_on
done
echo "${answer%$'\n'*}"

# An event counts only once its blank line has come, since a stream can break in the middle of one.
last=0
while :; do
  event=
  while IFS= read -r line; do
    failures=0
    [[ -z $line ]] || { event+=$line$'\n'; continue; }
    [[ $event != *'event: '* ]] || echo "$event"
    [[ ! $event =~ (^|$'\n')id:\ ([0-9]+) ]] || last=${BASH_REMATCH[2]}
    if [[ $event =~ (^|$'\n')event:\ end ]]; then
      # The workflow's own status comes before any other in its state.
      [[ $event =~ \"status\":\"([a-z]+) && ${BASH_REMATCH[1]} == completed ]] || exit 3
      exit 0
    fi
    event=
  done < <(api --fail --no-buffer --header "Last-Event-ID: $last" "${nodes[node]}$path/events")
  move_on
done
