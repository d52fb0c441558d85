# yaml-language-server: $schema=../../schema/forkline.schema.json
kind: tool
name: loki
description: >
  A log query. Takes query, start and end, and optionally limit. Gives {lines}: stream by stream,
  the newest first.
effect: read
url: http://loki.example:3100
method: GET
path: /loki/api/v1/query_range
query:
  query: ${{ args.query }}
  start: ${{ args.start }}
  end: ${{ args.end }}
  limit: ${{ args.?limit.orValue(20) }}
  direction: backward
# With several tenants, add  headers: {X-Scope-OrgID: your-tenant}
outcome: "status == 200 && body.?warnings.orValue([]).exists(w, w.contains('partial')) ? 'failed' : null"
output:
  lines: ${{ body.data.result.map(stream, stream.values.map(entry, entry[1])).flatten() }}
# Log lines can hold anything, so one workflow's are never tried on behalf of another.
never_guess: {output: true}
# The runbooks quote these lines, and decide nothing by them.
share_for: 10s
# A little over Loki's own default, so that its error arrives first.
timeout: 65s
# Loki has no such default. This is a cautious start: raise it to fit your queriers.
max_concurrency: 8
retry_for: 3m
