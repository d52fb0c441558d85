# yaml-language-server: $schema=../../schema/forkline.schema.json
kind: runbook
name: confirm-recovery
description: Resolves the page that error-triage sent, once the errors have stopped and stayed away.
inputs:
  service: string
  channel: {type: string, default: "#incidents"}
  threshold: {type: number, default: 1}
  soak: {type: string, default: 5m}
labels:
  service: ${{ input.service }}
deadline: 2h
steps:
  # These queries give no time, since they are to see the present.
  - id: calm
    tool: prometheus
    args: &errors
      query: sum(pod:errors:rate5m{service=${{ strings.quote(input.service) }}})
    # No data is not a recovery.
    until: size(output) > 0 && double(output[0].value[1]) < input.threshold
    every: 30s
    for: 1h
  - id: soak
    wait: ${{ input.soak }}
  - id: still
    tool: prometheus
    args: *errors
  - id: resolve
    tool: pagerduty
    if: size(steps.still) > 0 && double(steps.still[0].value[1]) < input.threshold
    args:
      action: resolve
      key: errors/${{ input.service }}
      summary: ${{ input.service }} has recovered
      source: ${{ input.service }}
  - id: tell
    tool: slack
    args:
      channel: ${{ input.channel }}
      text: >-
        ${{ input.service }} ${{ steps.resolve != null ? 'has recovered'
        : math.isNaN(double(steps.still[?0].?value[?1].orValue('NaN'))) ? 'may be failing, and Prometheus cannot say'
        : 'is failing again' }}
    on_doubt: continue
output: {recovered: "${{ steps.resolve != null }}"}
on_failure:
  tool: slack
  args:
    channel: ${{ input.channel }}
    text: "Could not confirm that ${{ input.service }} has recovered: ${{ failure.reason }}"
