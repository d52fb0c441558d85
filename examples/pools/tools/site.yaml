# PostgreSQL, Redis and log files inside a customer's network. deploy/pool has their commands.
kind: tool
name: blocking-session
description: >
  The session that blocks the most others in args.database, or null. If a prepared transaction does,
  pid is 0, and prepared lists those of that database, oldest first.
effect: read
pool: site
command: blocker
---
kind: tool
name: end-session
description: Ends the session args.pid, if it is still in the transaction that began at args.since.
effect: write
pool: site
command: end-session
---
kind: tool
name: service-record
description: The team and the log file of the service args.name.
effect: read
pool: site
command: service
---
kind: tool
name: log-tail
description: The last args.tail lines of the file args.path.
effect: read
pool: site
command: logs
mcp: {tool: read_text_file}
