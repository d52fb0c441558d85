#!/usr/bin/env bash
# Prints the session that blocks the most others in a database, or nothing.
set -euo pipefail
database=$(jq -er .database)
psql -XAt -v ON_ERROR_STOP=1 -v database="$database" postgres <<'SQL'
select json_build_object('pid', holder.pid, 'since', holder.xact_start, 'service', holder.application_name, 'blocked', count(*))
from pg_stat_activity waiter join pg_stat_activity holder on holder.pid = any (pg_blocking_pids(waiter.pid))
where waiter.datname = :'database'
group by holder.pid, holder.xact_start, holder.application_name
order by count(*) desc limit 1
SQL
