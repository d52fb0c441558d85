# yaml-language-server: $schema=../../schema/forkline.schema.json
kind: tool
name: prometheus
description: >
  An instant query. Takes query, and optionally time. Gives the list of samples, each as
  {metric: {labels}, value: [seconds, "number"]}. A partial answer fails.
effect: read
url: http://prometheus.example:9090
path: /api/v1/query
form:
  query: ${{ args.query }}
  time: ${{ args.?time }}
  # Prometheus would otherwise work on for two minutes after Forkline has given up.
  timeout: 25s
# Warnings mark an answer that lacks some series, as when a remote store is down, and so does
# VictoriaMetrics's isPartial. Looking up a key that is not there fails the step, and its error
# quotes them. Some versions list hints as warnings.
output: >
  cel.bind(warnings, body.?warnings.orValue([]).filter(w, !w.startsWith('PromQL info'))
      + (body.?isPartial == true ? ['a storage node did not answer'] : []),
    {'': body.data.result}[size(warnings) == 0 ? '' : 'a partial answer: ' + warnings.join('; ')])
# Half of the default --query.max-concurrency. People need their dashboards in an outage.
max_concurrency: 10
retry_for: 2m
---
kind: tool
name: prometheus-shared
description: >
  The same, for finding evidence. Alerts that ask the same query get one answer, which may be ten
  seconds older than they are. So a read that decides a change should use prometheus.
effect: read
url: http://prometheus.example:9090
path: /api/v1/query
form:
  query: ${{ args.query }}
  time: ${{ args.?time }}
  timeout: 25s
output: >
  cel.bind(warnings, body.?warnings.orValue([]).filter(w, !w.startsWith('PromQL info'))
      + (body.?isPartial == true ? ['a storage node did not answer'] : []),
    {'': body.data.result}[size(warnings) == 0 ? '' : 'a partial answer: ' + warnings.join('; ')])
share_for: 10s
max_concurrency: 6
retry_for: 2m
