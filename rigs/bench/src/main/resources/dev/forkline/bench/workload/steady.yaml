# As incident, but every attempt at one call takes the same time. No hedge is worth making.
extends: incident
tools:
  logs: {alike: 1}
  check: {alike: 1}
  metrics: {alike: 1}
  config: {alike: 1}
