#!/usr/bin/env bash
# Ends a session, unless its transaction is over: its pid may be another's by now.
set -euo pipefail
args=$(cat)
pid=$(jq -er .pid <<<"$args") && since=$(jq -er .since <<<"$args") || exit 5
ended=$(psql -XAt -v ON_ERROR_STOP=1 -v pid="$pid" -v since="$since" postgres <<'SQL'
select pg_terminate_backend(pid) from pg_stat_activity where pid = :'pid' and xact_start = :'since'
SQL
)
[[ $ended == t ]] || { echo "that transaction is over" >&2; exit 5; }
