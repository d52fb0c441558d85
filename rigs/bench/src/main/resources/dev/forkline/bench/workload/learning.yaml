# The incident runbooks, run rarely. Each trial has a namespace, and so a predictor, to itself,
# and runs one runbook for one service again and again.
extends: incident
warmup: 0
modes: [speculative]
drift: 0
learning: {trials: 42, runs: 20, every: 45}
