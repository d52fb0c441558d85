# The reads share their server with a write, and it answers 503 when it is full.
extends: small
measure: 180
pace: {even: true}
server: {tools: [logs, metrics, page], full: fails, load: 0.6}
tools:
  logs: {sigma: 0.15}
  metrics: {sigma: 0.15}
  page: {effect: write, median: 1.0, sigma: 0.15}
answers:
  page:
    incident: {unique: INC-}
runbooks:
  - name: five-reads-and-a-page
    steps:
      - {id: r1, tool: logs, args: {query: q1, subject: "${{ input.service }}"}}
      - {id: r2, tool: metrics, args: {query: q2, subject: "${{ steps.r1.answer }}"}}
      - {id: r3, tool: logs, args: {query: q3, subject: "${{ steps.r2.answer }}"}}
      - {id: r4, tool: metrics, args: {query: q4, subject: "${{ steps.r3.answer }}"}}
      - {id: r5, tool: logs, args: {query: q5, subject: "${{ steps.r4.answer }}"}}
      - {id: page, tool: page, args: {cause: "${{ steps.r5.answer }}"}}
    output: {incident: "${{ steps.page.incident }}"}
