# yaml-language-server: $schema=../../schema/forkline.schema.json
kind: runbook
name: error-triage
description: Pages if a service has too many errors, and tells the channel, with its worst pods' logs.
inputs:
  service: string
  namespace: {type: string, default: '', description: "The service's Kubernetes namespace, if it has one."}
  channel: {type: string, default: "#incidents"}
  threshold: {type: number, default: 5, description: Errors a second that are worth a page.}
labels:
  service: ${{ input.service }}
# It is not prepared: a rate from a minute before could be below the threshold, and lose the page.
steps:
  - id: errors
    tool: prometheus
    args:
      query: >-
        sum(pod:errors:rate5m{service=${{ strings.quote(input.service) }}${{
        input.namespace == '' ? '' : ',namespace=' + strings.quote(input.namespace) }}})
      time: ${{ workflow.started_at }}
    # If Prometheus cannot say, the alert is taken at its word. No series may be a lost target.
    on_error: continue
    timeout: 10s
    retry_for: 5s
  # The page comes first, because no time limit covers a queue at Loki or Slack in an alert storm.
  - id: wake
    tool: pagerduty
    # No answer reads as NaN, which is neither above a threshold nor below it.
    if: "!(double(steps.errors[?0].?value[?1].orValue('NaN')) <= input.threshold)"
    args:
      action: trigger
      # PagerDuty merges triggers with one key while its alert is open, and pages again after a
      # relapse. An idempotency_key would swallow that second page. Two namespaces may each have a
      # service of this name.
      key: "errors/${{ input.namespace == '' ? '' : input.namespace + '/' }}${{ input.service }}"
      summary: >-
        ${{ input.service }} ${{ math.isNaN(double(steps.errors[?0].?value[?1].orValue('NaN')))
        ? 'may be failing, and Prometheus cannot say' : 'is failing' }}
      source: ${{ input.service }}
  # These reads do not wait for the page, since its tool affects none. They only gather evidence,
  # so the alerts about one service share them.
  - id: pods
    tool: prometheus-shared
    if: double(steps.errors[?0].?value[?1].orValue('NaN')) > input.threshold
    args:
      query: >-
        topk(3, pod:errors:rate5m{service=${{ strings.quote(input.service) }}${{
        input.namespace == '' ? '' : ',namespace=' + strings.quote(input.namespace) }}})
    on_error: continue
    retry_for: 15s
  - id: logs
    tool: loki
    if: steps.pods != null
    for_each: steps.pods.map(sample, sample.metric)
    args:
      query: >-
        {pod=${{ strings.quote(item.pod) }}${{
        has(item.namespace) ? ',namespace=' + strings.quote(item.namespace) : '' }}} |= "error"
      # Rounded, or no two workflows would ask the same. The end is rounded up, to miss no line.
      start: ${{ workflow.started_at.floor(duration('10s')) - duration('15m') }}
      end: ${{ workflow.started_at.floor(duration('10s')) + duration('10s') }}
      limit: 5
    # One pod's log must not hide the others'.
    on_item_error: continue
    on_error: continue
    timeout: 15s
    retry_for: 15s
  - id: tell
    tool: slack
    args:
      channel: ${{ input.channel }}
      # A log line can have 256 KB, so each is cut.
      text: >-
        ${{ input.service }} has
        ${{ cel.bind(rate, double(steps.errors[?0].?value[?1].orValue('NaN')),
        math.isNaN(rate) ? 'an unknown number of' : rate < 1.0 ? 'under 1' : steps.errors[0].value[1].split('.')[0]) }}
        errors a second${{
          (steps.logs == null ? [] : steps.logs.map(pod, pod.?output.?lines.orValue([])).flatten())
          .map(line, '\n' + line.substring(0, math.least(size(line), 250))).join() }}
    on_error: continue
    on_doubt: continue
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
