# What the built-in workloads share. It has no runbooks, so it is extended and never run.
# Every time in a workload is in seconds.
warmup: 180
measure: 300
share: 0.1
modes: [serial, parallel, speculative]
services: 2000
latency: [0.3, 10]
text_bytes: [200, 16000]
tools:
  logs: {effect: read, median: 4.0, sigma: 0.5}
  check: {effect: read, median: 2.0, sigma: 0.6, refuses: true}
  metrics: {effect: read, median: 1.5, sigma: 0.6, refuses: true}
  config: {effect: read, median: 0.6, sigma: 0.4}
  page: {effect: write, median: 0.6, sigma: 0.4}
  scale: {effect: write, median: 1.5, sigma: 0.5, refuses: true}
  ticket: {effect: write, median: 0.8, sigma: 0.4, deduplicates: true}
answers:
  page:
    incident: {unique: INC-}
  scale:
    operation: {unique: op-}
  ticket:
    ticket: {unique: OPS-}
