# yaml-language-server: $schema=../../schema/forkline.schema.json
kind: runbook
name: declare-incident
description: Pages a service's owner and tells the incident channel at the same moment, and then the teams that depend on it.
inputs:
  service: {type: string}
  namespace: {type: string, default: '', description: "The service's Kubernetes namespace, if it has one."}
  channels: {type: list, default: []}
labels:
  service: ${{ input.service }}
steps:
  - together:
      - id: wake
        tool: pagerduty
        args:
          action: trigger
          key: "incident/${{ input.namespace == '' ? '' : input.namespace + '/' }}${{ input.service }}"
          summary: ${{ input.service }} has an incident
          source: ${{ input.service }}
      - id: tell
        tool: slack
        args: {channel: "#incidents", text: "${{ input.service }} has an incident"}
        on_error: continue
        on_doubt: continue
  - id: warn
    tool: slack
    for_each: input.channels
    at_once: 5
    args: {channel: "${{ item }}", text: "${{ input.service }} has an incident, and its owner is paged"}
    on_item_error: continue
    on_doubt: continue
