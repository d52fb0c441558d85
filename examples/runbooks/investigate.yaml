# yaml-language-server: $schema=../../schema/forkline.schema.json
kind: runbook
name: investigate
description: Lets a model pick each next query, and tells the channel what it has found.
inputs:
  service: {type: string}
steps:
  - id: dig
    repeat: 8
    while: index == 0 || rounds[index - 1].think.next != 'stop'
    steps:
      - id: think
        tool: model
        args:
          task: >
            Find out why ${{ input.service }} is failing. Answer in JSON. Give "next": "metrics" or
            "logs" with a "query" in PromQL or LogQL, or "next": "stop" with your "finding".
          seen: ${{ rounds }}
      - {id: metrics, tool: prometheus, if: steps.think.next == 'metrics', args: {query: "${{ steps.think.query }}"}, on_error: continue}
      - {id: logs, include: recent-logs, if: steps.think.next == 'logs', args: {query: "${{ steps.think.query }}"}}
  - id: tell
    tool: slack
    args:
      channel: "#incidents"
      text: "${{ input.service }}: ${{ steps.dig[size(steps.dig) - 1].think.?finding.orValue('no finding') }}"
