# A pool's worker for examples/pools/tools/site.yaml. It needs jq, psql, redis-cli and the reference
# MCP server for files. With no id it takes its host's name, so one file serves a fleet.
role: worker
connect: [https://forkline.example.com]
token_file: pool-token
health: 127.0.0.1:7410
commands:
  blocker: {effect: read, run: [./blocker.sh], env: &postgres {PGHOST: db.internal, PGUSER: forkline}}
  end-session: {effect: write, run: [./end-session.sh], failed: [5], env: *postgres}
  service: {effect: read, run: [./service.sh, "redis://cache.internal"]}
  logs: {effect: read, mcp: [mcp-server-filesystem, /var/log/shop], tools: [read_text_file]}
