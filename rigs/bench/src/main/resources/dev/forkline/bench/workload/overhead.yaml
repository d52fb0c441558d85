# What the engine adds to a step. Every call takes one second and its answer never repeats, so
# there is nothing to guess. Replies are about 200 bytes.
warmup: 30
measure: 60
rate: 250
modes: [speculative]
services: 2000
latency: [1, 1]
text_bytes: [120, 120]
probes: {idle: 200, held: 5000}
tools:
  step: {effect: read, median: 1, sigma: 0, timeout: 300}
answers:
  default:
    token: {unique: t-}
runbooks:
  - name: twelve-steps
    steps:
      - {id: s1, tool: step, args: {after: "${{ input.service }}"}}
      - {id: s2, tool: step, args: {after: "${{ steps.s1.token }}"}}
      - {id: s3, tool: step, args: {after: "${{ steps.s2.token }}"}}
      - {id: s4, tool: step, args: {after: "${{ steps.s3.token }}"}}
      - {id: s5, tool: step, args: {after: "${{ steps.s4.token }}"}}
      - {id: s6, tool: step, args: {after: "${{ steps.s5.token }}"}}
      - {id: s7, tool: step, args: {after: "${{ steps.s6.token }}"}}
      - {id: s8, tool: step, args: {after: "${{ steps.s7.token }}"}}
      - {id: s9, tool: step, args: {after: "${{ steps.s8.token }}"}}
      - {id: s10, tool: step, args: {after: "${{ steps.s9.token }}"}}
      - {id: s11, tool: step, args: {after: "${{ steps.s10.token }}"}}
      - {id: s12, tool: step, args: {after: "${{ steps.s11.token }}"}}
    output: {token: "${{ steps.s12.token }}"}
