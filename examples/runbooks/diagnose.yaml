# yaml-language-server: $schema=../../schema/forkline.schema.json
kind: runbook
name: diagnose
description: Lets a model pick among four named looks. A small model drafts each choice, so that the look starts at once.
inputs:
  service: {type: string}
steps:
  - id: dig
    repeat: 5
    while: index == 0 || rounds[index - 1].think.next != 'stop'
    steps:
      - id: think
        tool: model
        args: &prompt
          task: >
            Find out why ${{ input.service }} is failing. Answer in JSON. Give your "reasoning", and then
            "next": "errors", "latency", "memory" or "logs" to look at that, or "stop" with your "finding".
          # Its reasoning is left out. No draft words that alike, so the next round could not start early.
          seen: "${{ rounds.map(r, {'look': r.think.next, 'metrics': r.metrics, 'logs': r.logs}) }}"
        hint: {tool: draft-model, args: *prompt}
      - id: metrics
        tool: prometheus
        if: steps.think.next in ['errors', 'latency', 'memory']
        args:
          query: >-
            ${{ {'errors': 'service:errors:rate5m', 'latency': 'service:latency:p99', 'memory': 'pod:memory:bytes'}[steps.think.next]
            }}{service=${{ strings.quote(input.service) }}}
        on_error: continue
      - id: logs
        include: recent-logs
        if: steps.think.next == 'logs'
        args: {query: '{service=${{ strings.quote(input.service) }}} |= "error"'}
  - id: tell
    tool: slack
    args:
      channel: "#incidents"
      text: "${{ input.service }}: ${{ steps.dig[size(steps.dig) - 1].think.?finding.orValue('no finding') }}"
