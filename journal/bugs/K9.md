# K9. A quota's `max_live` was passed as leaders changed

Found by the project's own journal, simulator and tests.

- **Showed.** A quota of 30 let 51 workflows in across restarts.
- **Cause.** Counts were kept by node, so a shard with no leader counted as empty.
- **Fix.** `LiveCounts` keeps each shard's last count, by term. A node refuses until it has heard of every shard.
- **Test.** `LiveCountsTest`. It uses the new class, so only the original cases showed the bug. The original case holds.
- **Cost.** Format 3, and two messages a second from each node. After a restart, one shard that is down blocks the namespaces that have a `max_live`.
