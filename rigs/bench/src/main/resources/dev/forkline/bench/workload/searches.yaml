# Two chained searches on a tool that runs each as a job, beside a query that needs neither. This
# file was fixed before any tuning.
extends: standard
rate: 2
services: 40
tools:
  search: {effect: read, median: 3.2, sigma: 0.4, job: 0.3}
  metrics: {sigma: 0.4}
  page: {median: 0.4}
answers:
  failing-host:
    host: {names: 40, prefix: host-, by: service, odds: [0.97]}
  top-error:
    signature: {names: 20, prefix: error-, by: host, odds: [0.8]}
  cpu:
    percent: {values: [[0, 100]]}
runbooks:
  - name: chained-searches
    steps:
      - {id: host, tool: search, args: {query: failing-host, service: "${{ input.service }}"}}
      - {id: errors, tool: search, args: {query: top-error, host: "${{ steps.host.host }}"}}
      - {id: cpu, tool: metrics, args: {query: cpu, service: "${{ input.service }}"}}
      - id: page
        tool: page
        args: {summary: "${{ steps.host.host }}: ${{ steps.errors.signature }}, CPU at ${{ steps.cpu.percent }}%"}
    output: {incident: "${{ steps.page.incident }}"}
