# Chains of reads whose names follow from the alert, each for a service that nobody has seen before.
# This file was fixed before any tuning.
extends: estate
incidents: {lone: 1, new_services: true}
runbooks:
  - name: from-a-pod
    input: object
    steps:
      - {id: place, tool: metrics, args: {query: locate, object: "${{ input.object }}", since: "${{ int(workflow.started_at) - 900 }}"}}
      - {id: pod, tool: metrics, args: {query: pod, name: "${{ steps.place.pod }}", since: "${{ int(workflow.started_at) - 900 }}"}}
      - {id: set, tool: metrics, args: {query: replica-set, name: "${{ steps.pod.owner }}", since: "${{ int(workflow.started_at) - 900 }}"}}
      - {id: home, tool: check, args: {query: log-index, namespace: "${{ steps.place.namespace }}", service: "${{ steps.set.owner }}"}}
      - {id: errors, tool: logs, args: {query: count, index: "${{ steps.home.index }}", since: "${{ int(workflow.started_at) - 900 }}"}}
      - {id: tell, tool: chat, args: {text: "${{ steps.errors.value }}"}}
  - name: from-a-claim
    input: claim
    steps:
      - {id: mount, tool: metrics, args: {query: mounted-by, claim: "${{ input.claim }}", since: "${{ int(workflow.started_at) - 900 }}"}}
      - {id: pod, tool: metrics, args: {query: pod, name: "${{ steps.mount.pod }}", since: "${{ int(workflow.started_at) - 900 }}"}}
      - {id: set, tool: metrics, args: {query: stateful-set, name: "${{ steps.pod.owner }}", since: "${{ int(workflow.started_at) - 900 }}"}}
      - {id: home, tool: check, args: {query: log-index, namespace: prod, service: "${{ steps.set.owner }}"}}
      - {id: writes, tool: traces, args: {query: writers, index: "${{ steps.home.index }}", since: "${{ int(workflow.started_at) - 900 }}"}}
      - {id: tell, tool: chat, args: {text: "${{ steps.writes.value }}"}}
  - name: from-an-instance
    input: instance
    steps:
      - {id: target, tool: metrics, args: {query: target-info, instance: "${{ input.instance }}", since: "${{ int(workflow.started_at) - 900 }}"}}
      - {id: set, tool: metrics, args: {query: stateful-set, name: "${{ steps.target.cluster }}", since: "${{ int(workflow.started_at) - 900 }}"}}
      - {id: home, tool: check, args: {query: log-index, namespace: prod, service: "${{ steps.set.owner }}"}}
      - {id: slow, tool: check, args: {query: slow-count, index: "${{ steps.home.index }}"}}
      - {id: tell, tool: chat, args: {text: "${{ steps.slow.value }}"}}
  - name: from-a-job
    input: job
    steps:
      - {id: job, tool: metrics, args: {query: job, name: "${{ input.job }}", since: "${{ int(workflow.started_at) - 900 }}"}}
      - {id: cron, tool: metrics, args: {query: cron-job, name: "${{ steps.job.owner }}", since: "${{ int(workflow.started_at) - 900 }}"}}
      - {id: home, tool: check, args: {query: log-index, namespace: batch, service: "${{ steps.cron.service }}"}}
      - {id: failures, tool: traces, args: {query: failures, index: "${{ steps.home.index }}", since: "${{ int(workflow.started_at) - 900 }}"}}
      - {id: tell, tool: chat, args: {text: "${{ steps.failures.value }}"}}
