kind: runbook
name: renew-certificate
description: Gives a site a new certificate, and puts the old one back unless the new one is served and trusted.
inputs:
  site: string
lock: {key: "site/${{ input.site }}"}
deadline: 10m
steps:
  - id: before
    tool: served-certificate
    args: {site: "${{ input.site }}"}
  - id: issue
    tool: issue-certificate
    args: {site: "${{ input.site }}"}
  - id: deploy
    tool: use-certificate
    args: {site: "${{ input.site }}", serial: "${{ steps.issue.serial }}"}
    undo:
      tool: use-certificate
      args: {site: "${{ input.site }}", serial: "${{ output.previous }}"}
  - id: after
    tool: served-certificate
    args: {site: "${{ input.site }}"}
    until: output.serial == steps.issue.serial
    every: 1s
    for: 1m
  - id: untrusted
    if: "!steps.after.trusted"
    end: failed
    reason: clients would not trust the new certificate
output: {from: "${{ steps.before.serial }}", to: "${{ steps.after.serial }}"}
