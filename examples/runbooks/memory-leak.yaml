# yaml-language-server: $schema=../../schema/forkline.schema.json
kind: runbook
name: memory-leak
description: Pages for a service that is running out of memory, and then says which pod has grown most, and where it runs.
inputs:
  service: string
  namespace: {type: string, default: '', description: "The service's Kubernetes namespace, which the series must have too."}
  channel: {type: string, default: "#incidents"}
labels:
  service: ${{ input.service }}
# No read decides the page, so all of them may be made while the alert is pending.
prepare: all
steps:
  - id: wake
    tool: pagerduty
    args:
      action: trigger
      key: "memory/${{ input.namespace == '' ? '' : input.namespace + '/' }}${{ input.service }}"
      summary: ${{ input.service }} is running out of memory
      source: ${{ input.service }}
  - id: pod
    tool: prometheus
    args:
      query: topk(1, deriv(pod:memory:bytes{namespace=${{ strings.quote(input.namespace) }},service=${{ strings.quote(input.service) }}}[6h]))
    # A short range mostly names the same pod, and far sooner. The next query starts on that.
    hint:
      tool: prometheus
      args:
        query: topk(1, deriv(pod:memory:bytes{namespace=${{ strings.quote(input.namespace) }},service=${{ strings.quote(input.service) }}}[15m]))
  - id: node
    tool: prometheus
    args:
      query: kube_pod_info{namespace=${{ strings.quote(input.namespace) }},pod=${{ strings.quote(steps.pod[0].metric.pod) }}}
  - id: tell
    tool: slack
    args:
      channel: ${{ input.channel }}
      text: ${{ steps.pod[0].metric.pod }} on ${{ steps.node[0].metric.node }} has grown most in six hours
    on_doubt: continue
on_failure: &notice
  tool: slack
  args:
    channel: ${{ input.channel }}
    text: "${{ workflow.id }}: ${{ failure.reason }}"
on_doubt: *notice
