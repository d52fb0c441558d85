# yaml-language-server: $schema=../../schema/forkline.schema.json
kind: runbook
name: scale-up
description: Adds replicas to a Deployment once a person agrees, and waits until they are ready.
inputs:
  namespace: {type: string, default: shop}
  name: string
  add: {type: integer, default: 2, enum: [1, 2, 4, 8]}
  channel: {type: string, default: "#incidents"}
labels:
  service: ${{ input.name }}
deadline: 1h
steps:
  - id: before
    tool: deployment
    args: &deployment {namespace: "${{ input.namespace }}", name: "${{ input.name }}"}
  - id: consent
    approval:
      message: Scale ${{ input.name }} from ${{ steps.before.replicas }} to ${{ steps.before.replicas + input.add }}?
      timeout: 30m
  - id: latest
    tool: deployment
    args: *deployment
  - id: grow
    tool: scale-deployment
    # If somebody has scaled it meanwhile, the approval was for something else.
    if: steps.latest.replicas == steps.before.replicas
    args:
      <<: *deployment
      replicas: ${{ steps.before.replicas + input.add }}
      from: ${{ steps.before.replicas }}
  - id: ready
    tool: deployment
    if: steps.grow != null
    args: *deployment
    until: int(output.ready) >= steps.grow.replicas
    every: 5s
    for: 10m
output:
  scaled: ${{ steps.grow != null }}
  approved_by: ${{ steps.consent.by }}
on_failure:
  tool: slack
  args:
    channel: ${{ input.channel }}
    text: "Scaling ${{ input.name }} stopped: ${{ failure.reason }}"
on_doubt:
  tool: slack
  args:
    channel: ${{ input.channel }}
    text: "${{ workflow.id }}: check whether ${{ input.name }} was scaled"
