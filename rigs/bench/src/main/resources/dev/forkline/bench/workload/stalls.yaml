# As incident, but one attempt at a read in fifty stalls for 10 to 30 s.
extends: incident
tools:
  logs: {stalls: 0.02}
  check: {stalls: 0.02}
  metrics: {stalls: 0.02}
  config: {stalls: 0.02}
