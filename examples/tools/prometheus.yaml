# yaml-language-server: $schema=../../schema/forkline.schema.json
kind: tool
name: prometheus
description: >
  An instant query. Takes query, and optionally time. Gives the list of samples, each as
  {metric: {labels}, value: [seconds, "number"]}.
effect: read
url: http://prometheus.example:9090
path: /api/v1/query
form:
  query: ${{ args.query }}
  time: ${{ args.?time }}
  # Prometheus would otherwise work on for two minutes after Forkline has given up.
  timeout: 25s
output: body.data.result
# Half of the default --query.max-concurrency. People need their dashboards in an outage.
max_concurrency: 10
retry_for: 2m
