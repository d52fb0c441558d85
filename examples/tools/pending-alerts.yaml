# yaml-language-server: $schema=../../schema/forkline.schema.json
kind: tool
name: pending-alerts
description: >
  The alerts that a Prometheus has not fired yet. No runbook calls it. An alert route names it under
  `prepare`, and Forkline then asks it every few seconds.
effect: read
url: http://prometheus.example:9090
method: GET
path: /api/v1/rules
query: {type: alert}
# The reply holds every rule and every firing alert. This keeps what the watch reads.
output: >
  body.data.groups.map(group, {
    'interval': group.interval,
    'rules': group.rules.map(rule, {
      'duration': rule.duration,
      'alerts': rule.alerts.filter(alert, alert.state == 'pending')
    }).filter(rule, size(rule.alerts) > 0)
  })
timeout: 10s
