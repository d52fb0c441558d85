# Fifty namespaces keep one server that queues steadily 77% busy.
extends: small
measure: 180
pace: {even: true}
server: {load: 0.77, namespaces: 50}
tools:
  logs: {sigma: 0.15}
  metrics: {sigma: 0.15}
