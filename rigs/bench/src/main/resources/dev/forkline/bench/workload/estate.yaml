# The tools of the workloads whose answers follow incidents. It has no runbooks, so it is extended
# and never run. All times are assumed. This file was fixed before any tuning.
extends: standard
incidents: {lone: 0.4}
rate: 5
measure: 600
text_bytes: [100, 1000]
tools:
  logs: {envelope: loki}
  metrics: {envelope: prometheus}
  heavy: {effect: read, median: 4.0, sigma: 0.5, envelope: prometheus}
  kube: {effect: read, median: 0.5, sigma: 0.4, envelope: kubernetes}
  traces: {effect: read, median: 2.5, sigma: 0.5}
  model: {effect: read, median: 3.0, sigma: 0.4}
  # A hint: the same search over a minute. It is right, or finds nothing.
  peek: {effect: read, median: 0.5, sigma: 0, blank: 0.1, envelope: loki}
  page: {affects: []}
  ticket: {affects: []}
  chat: {effect: write, median: 0.4, sigma: 0.4, affects: []}
  silence: {effect: write, median: 0.4, sigma: 0.4, affects: []}
  # Its author left `affects` out, as people do.
  desk: {effect: write, median: 1.5, sigma: 0.4}
  patch: {effect: write, median: 0.6, sigma: 0.4}
  clean: {effect: write, median: 2.0, sigma: 0.4}
