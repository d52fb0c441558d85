# Chains of five reads on one small server that declares nothing, from a cold start.
# `forkline lab sweep` varies this and `overflow`. Both were fixed before any tuning.
warmup: 0
measure: 300
modes: [parallel, speculative]
services: 3
latency: [0.05, 20]
text_bytes: [200, 2000]
server: {tools: [logs, metrics], slots: 20, full: queues, load: 0.5, namespaces: 1}
tools:
  logs: {effect: read, median: 1.0, sigma: 0.5}
  metrics: {effect: read, median: 1.0, sigma: 0.5}
answers:
  default:
    answer: {names: 50, prefix: v, by: subject, odds: [0.80, 0.12, 0.05]}
runbooks:
  - name: five-reads
    steps:
      - {id: r1, tool: logs, args: {query: q1, subject: "${{ input.service }}"}}
      - {id: r2, tool: metrics, args: {query: q2, subject: "${{ steps.r1.answer }}"}}
      - {id: r3, tool: logs, args: {query: q3, subject: "${{ steps.r2.answer }}"}}
      - {id: r4, tool: metrics, args: {query: q4, subject: "${{ steps.r3.answer }}"}}
      - {id: r5, tool: logs, args: {query: q5, subject: "${{ steps.r4.answer }}"}}
    output: {cause: "${{ steps.r5.answer }}"}
