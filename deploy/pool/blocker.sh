#!/usr/bin/env bash
# Prints the session that blocks the most others in a database, or nothing. One that waits itself
# is a victim, although most waiters for a row queue behind the first of them. A prepared
# transaction has no session, and PostgreSQL gives it the pid 0: then `prepared` lists the candidates.
set -euo pipefail
database=$(jq -er .database)
psql -XAt -v ON_ERROR_STOP=1 -v database="$database" postgres <<'SQL'
with recursive waits (waiter, blocker) as (
  select pid, unnest(pg_blocking_pids(pid)) from pg_stat_activity where datname = :'database'
  union
  select waiter, unnest(pg_blocking_pids(blocker)) from waits
)
select json_build_object('pid', blocker, 'since', holder.xact_start, 'service', holder.application_name, 'blocked', count(*),
  'prepared', (select json_agg(gid order by prepared) from pg_prepared_xacts where database = :'database' and blocker = 0))
from waits left join pg_stat_activity holder on holder.pid = blocker
where cardinality(pg_blocking_pids(blocker)) = 0
group by blocker, holder.xact_start, holder.application_name
order by count(*) desc limit 1
SQL
