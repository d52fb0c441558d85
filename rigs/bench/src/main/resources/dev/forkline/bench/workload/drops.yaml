# The server never answers a call that finds it full.
extends: small
measure: 180
pace: {even: true}
server: {full: drops, load: 0.6}
tools:
  logs: {sigma: 0.15}
  metrics: {sigma: 0.15}
