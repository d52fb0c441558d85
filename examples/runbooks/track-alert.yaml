# yaml-language-server: $schema=../../schema/forkline.schema.json
# Its alert route needs  on_resolved: resolved
kind: runbook
name: track-alert
description: Opens an incident for an alert, and closes it when the alert resolves.
inputs:
  alertname: {type: string}
  service: {type: string}
steps:
  - id: open
    tool: pagerduty
    args: &event
      action: trigger
      key: ${{ workflow.id }}
      summary: ${{ input.alertname }} on ${{ input.service }}
      source: ${{ input.service }}
  # Alertmanager sends no resolved notice for an alert that is silenced, or that it has forgotten.
  - id: resolved
    signal: {timeout: 3d}
  - id: close
    tool: pagerduty
    args: {<<: *event, action: resolve}
on_end:
  tool: slack
  args:
    channel: "#incidents"
    text: "Tracking ${{ input.alertname }} on ${{ input.service }}: ${{ workflow.status }}${{ failure == null ? '' : ', as ' + failure.reason }}"
