# As incident, with bursts of alerts about services that nobody has seen before. The alerts of one
# burst about one service form a group, and a group pages once.
extends: incident
capacity: {factor: 2, declared: true}
bursts: {at: 30, every: 120, lasts: 15, factor: 5, services: 3, repeats: 0.1, shared: page}
tools:
  # Nobody resolves doubts during a run, so one lost reply would stop a whole group.
  page: {loses: 0}
