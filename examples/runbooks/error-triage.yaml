# yaml-language-server: $schema=../../schema/forkline.schema.json
kind: runbook
name: error-triage
description: Gathers logs from a service's worst pods, tells the channel, and pages once.
inputs:
  service: string
  channel: {type: string, default: "#incidents"}
  threshold: {type: number, default: 5, description: Errors a second that are worth a page.}
steps:
  - id: errors
    tool: prometheus
    args:
      query: sum(pod:errors:rate5m{service=${{ strings.quote(input.service) }}}) or vector(0)
      time: ${{ workflow.started_at }}
  - id: pods
    tool: prometheus
    if: double(steps.errors[0].value[1]) > input.threshold
    args:
      query: topk(3, pod:errors:rate5m{service=${{ strings.quote(input.service) }}})
      time: ${{ workflow.started_at }}
  - id: logs
    tool: loki
    if: steps.pods != null
    for_each: steps.pods.map(sample, sample.metric.pod)
    args:
      query: '{pod=${{ strings.quote(item) }}} |= "error"'
      start: ${{ workflow.started_at - duration('15m') }}
      end: ${{ workflow.started_at }}
      limit: 5
    # A page without logs is better than no page.
    on_error: continue
  - id: tell
    tool: slack
    args:
      channel: ${{ input.channel }}
      text: ${{ input.service }} has ${{ int(double(steps.errors[0].value[1])) }} errors a second
    # Neither a failed nor a doubtful message may hold up the page.
    on_error: continue
    on_doubt: continue
  - id: wake
    tool: pagerduty
    if: steps.pods != null
    args:
      action: trigger
      key: errors/${{ input.service }}
      summary: ${{ input.service }} is failing
      source: ${{ input.service }}
      details:
        logs: "${{ steps.logs == null ? [] : steps.logs.map(found, found.lines).flatten() }}"
    idempotency_key: ${{ input.service }}
    idempotency_window: 30m
output: {paged: "${{ steps.wake != null }}"}
# A page in doubt may have woken nobody.
on_doubt:
  tool: slack
  args:
    channel: ${{ input.channel }}
    text: "${{ workflow.id }}: check whether step ${{ failure.step }} happened"
on_failure:
  tool: slack
  args:
    channel: ${{ input.channel }}
    text: "${{ workflow.id }}: ${{ failure.reason }}"
