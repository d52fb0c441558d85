# yaml-language-server: $schema=../../schema/forkline.schema.json
kind: runbook
name: recent-logs
description: The lines of the quarter of an hour before the workflow, or null if the query fails.
inputs:
  query: {type: string}
steps:
  - id: search
    tool: loki
    args:
      query: ${{ input.query }}
      start: ${{ workflow.started_at - duration('15m') }}
      end: ${{ workflow.started_at }}
    on_error: continue
output: ${{ steps.search.?lines.orValue(null) }}
