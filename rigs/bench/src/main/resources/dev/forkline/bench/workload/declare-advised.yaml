# Seven writes that declare an incident. Their medians add up to 9.4 s, and side by side to 2.85 s.
# This file was fixed before any tuning.
extends: estate
tools:
  record: {effect: write, median: 1.0, sigma: 0.3}
  channel: {effect: write, median: 1.85, sigma: 0.3}
  tracker: {effect: write, median: 1.7, sigma: 0.3}
  bridge: {effect: write, median: 1.5, sigma: 0.3}
  status: {effect: write, median: 1.4, sigma: 0.3}
  wiki: {effect: write, median: 1.35, sigma: 0.3}
runbooks:
  - name: declare
    input: service
    steps:
      - {id: record, tool: record, args: {service: "${{ input.service }}"}}
      - together:
          - {id: page, tool: page, args: {incident: "${{ steps.record.id }}"}}
          - {id: channel, tool: channel, args: {incident: "${{ steps.record.id }}"}}
          - {id: tracker, tool: tracker, args: {incident: "${{ steps.record.id }}"}}
          - {id: bridge, tool: bridge, args: {incident: "${{ steps.record.id }}"}}
          - {id: status, tool: status, args: {incident: "${{ steps.record.id }}"}}
          - {id: wiki, tool: wiki, args: {incident: "${{ steps.record.id }}"}}
