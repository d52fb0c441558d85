# yaml-language-server: $schema=../../schema/forkline.schema.json
kind: runbook
name: upstream-outage
description: >
  Follows a service's errors to an upstream pod and its node. If that node is overloaded, this
  service's alert is only a symptom, and is silenced for an hour. Each query needs the answer to the
  one before, so only guessing can overlap them. The rate5m series stand for your recording rules.
  They must keep the label namespace, since names of services and pods repeat across namespaces.
inputs:
  # An alert fills these in, by their names.
  alertname: string
  service: string
  namespace: {type: string, default: ''}
  labels: {type: object, default: {}}
labels:
  service: ${{ input.service }}
deadline: 10m
# Its queries may be made while the alert is still pending. They are five-minute rates, so half a
# minute changes little.
prepare: true
steps:
  # One outage fires many alerts, which follow the same trail and so can share its queries.
  - id: upstream
    tool: prometheus-shared
    args:
      # quote keeps a label's value inside its PromQL string.
      query: topk(1, upstream:errors:rate5m{namespace=${{ strings.quote(input.namespace) }},service=${{ strings.quote(input.service) }}})
  - id: pod
    tool: prometheus-shared
    args:
      query: topk(1, pod:errors:rate5m{namespace=${{ strings.quote(input.namespace) }},service=${{ strings.quote(steps.upstream[0].metric.upstream) }}})
  - id: node
    tool: prometheus-shared
    args:
      query: kube_pod_info{namespace=${{ strings.quote(input.namespace) }},pod=${{ strings.quote(steps.pod[0].metric.pod) }}}
  # This reading decides the silence, so each alert takes its own.
  - id: busy
    tool: prometheus
    args:
      query: node:cpu_busy:rate5m{node=${{ strings.quote(steps.node[0].metric.node) }}}
      time: ${{ workflow.started_at }}
  - id: hog
    tool: prometheus-shared
    # topk names an upstream even if none has errors, and the alert is then no symptom of it.
    if: double(steps.upstream[0].value[1]) > 0.0 && double(steps.busy[0].value[1]) > 0.9
    args:
      query: topk(1, pod:cpu:rate5m{node=${{ strings.quote(steps.node[0].metric.node) }}})
  - id: quiet
    tool: silence
    if: steps.hog != null
    args:
      # All of the alert's labels, so that no other alert is silenced with it.
      labels: >
        ${{ size(input.labels) > 0 ? input.labels
          : {'alertname': input.alertname, 'namespace': input.namespace, 'service': input.service} }}
      from: ${{ workflow.started_at }}
      until: ${{ workflow.started_at + duration('1h') }}
      comment: ${{ steps.hog[0].metric.pod }} starves ${{ steps.pod[0].metric.pod }} on ${{ steps.node[0].metric.node }}
    # Other firings of this alert share the silence. The window ends before the silence does.
    idempotency_key: ${{ json.encode([input.alertname, input.namespace, input.service, input.labels]) }}
    idempotency_window: 45m
output:
  upstream: ${{ steps.upstream[0].metric.upstream }}
  node: ${{ steps.node[0].metric.node }}
  silence: "${{ steps.quiet != null ? steps.quiet.id : null }}"
