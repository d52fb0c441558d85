# yaml-language-server: $schema=../../schema/forkline.schema.json
kind: runbook
name: confirm-recovery
description: Resolves the page that error-triage sent, once the errors have stopped and stayed away.
inputs:
  service: string
  namespace: {type: string, default: '', description: "The service's Kubernetes namespace, if it has one."}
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
      query: >-
        sum(pod:errors:rate5m{service=${{ strings.quote(input.service) }}${{
        input.namespace == '' ? '' : ',namespace=' + strings.quote(input.namespace) }}})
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
    if: &calm size(steps.still) > 0 && double(steps.still[0].value[1]) < input.threshold
    args: &event
      action: resolve
      key: "errors/${{ input.namespace == '' ? '' : input.namespace + '/' }}${{ input.service }}"
      summary: ${{ input.service }} has recovered
      source: ${{ input.service }}
    on_doubt: continue
  # A resolve can land minutes after the reading behind it, and close the page for a relapse. So look
  # again once it has landed, and page unless all is well. One in doubt may still be on its way.
  - id: landed
    if: *calm
    wait: "${{ steps.resolve == null ? '2m' : '1s' }}"
  - id: after
    tool: prometheus
    if: *calm
    args: *errors
    on_error: continue
  - id: reopen
    tool: pagerduty
    if: >
      size(steps.still) > 0 && double(steps.still[0].value[1]) < input.threshold
      && !(double(steps.after[?0].?value[?1].orValue('NaN')) < input.threshold)
    args:
      <<: *event
      action: trigger
      summary: ${{ input.service }} has not stayed recovered, or Prometheus cannot say
  - id: tell
    tool: slack
    args:
      channel: ${{ input.channel }}
      text: >-
        ${{ input.service }} ${{ cel.bind(rate,
        double((steps.after == null && steps.reopen == null ? steps.still : steps.after)[?0].?value[?1].orValue('NaN')),
        math.isNaN(rate) ? 'may be failing, and Prometheus cannot say'
        : rate < input.threshold ? 'has recovered' : 'is failing again') }}
    on_doubt: continue
output: {recovered: "${{ steps.after != null && steps.reopen == null }}"}
on_doubt:
  tool: slack
  args:
    channel: ${{ input.channel }}
    text: "${{ workflow.id }}: check whether step ${{ failure.step }} happened"
on_failure:
  tool: slack
  args:
    channel: ${{ input.channel }}
    text: "Could not confirm that ${{ input.service }} has recovered: ${{ failure.reason }}"
