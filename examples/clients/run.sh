#!/usr/bin/env bash
# Runs a workflow with curl, and prints its steps as they commit.
#
#   export FORKLINE_ADDRESS=http://127.0.0.1:7400 FORKLINE_TOKEN=...
#   ./run.sh inc-4711 '{"runbook": "checkout-errors", "input": {"service": "checkout"}}'
set -euo pipefail
id=${1:?the workflow id} submission=${2:?the submission, as JSON}
[[ $id =~ ^[A-Za-z0-9][A-Za-z0-9._:-]*$ ]] || { echo "That is not a workflow id." >&2; exit 2; }
url=${FORKLINE_ADDRESS%%,*}/v1/namespaces/${FORKLINE_NAMESPACE:-default}/workflows/$id

# The token comes through a pipe, so that `ps` does not show it. --retry honours Retry-After.
api() {
  curl --silent --show-error --fail-with-body --retry 5 --retry-connrefused \
    ${FORKLINE_CA:+--cacert "$FORKLINE_CA"} \
    --header @<(echo "Authorization: Bearer $FORKLINE_TOKEN") "$@"
}

# The id makes this safe to repeat.
api --request PUT --header 'Content-Type: application/json' --data-raw "$submission" "$url"
echo
api --no-buffer "$url/events"
