# Eight workflows, one after another, teach the predictor. Then sixty come at once, with a deadline.
extends: small
measure: 135
rate: 0.0625
deadline: 85
services: 1
pace: {even: true, rush: 60}
tools:
  logs: {median: 3.0, sigma: 0.15}
  metrics: {median: 3.0, sigma: 0.15}
