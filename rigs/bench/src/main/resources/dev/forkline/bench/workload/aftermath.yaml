# A chain of five reads through values that are always new, behind writes or a wait that take about
# as long. This file was fixed before any tuning.
extends: estate
incidents: {lone: 1, new_services: true}
tools:
  snapshot: {effect: write, median: 8.5, sigma: 0.1}
runbooks:
  - name: behind-a-slow-write
    input: service
    steps:
      - {id: save, tool: snapshot, args: {service: "${{ input.service }}"}}
      - {id: pod, tool: metrics, args: {query: worst-pod, service: "${{ input.service }}", since: "${{ int(workflow.started_at) - 900 }}"}}
      - {id: node, tool: metrics, args: {query: pod-info, pod: "${{ steps.pod.pod }}", since: "${{ int(workflow.started_at) - 900 }}"}}
      - {id: hog, tool: metrics, args: {query: hog, node: "${{ steps.node.node }}", since: "${{ int(workflow.started_at) - 900 }}"}}
      - {id: its, tool: metrics, args: {query: pod, name: "${{ steps.hog.pod }}", since: "${{ int(workflow.started_at) - 900 }}"}}
      - {id: events, tool: check, args: {query: events, uid: "${{ steps.its.uid }}"}}
      - {id: tell, tool: chat, args: {text: "${{ steps.events.value }}"}}
  - name: behind-a-wait
    input: service
    steps:
      - {id: note, tool: chat, args: {text: "${{ input.service }}"}}
      - {id: settle, wait: 9}
      - {id: pod, tool: metrics, args: {query: worst-pod, service: "${{ input.service }}", since: "${{ int(workflow.started_at) - 900 }}"}}
      - {id: node, tool: metrics, args: {query: pod-info, pod: "${{ steps.pod.pod }}", since: "${{ int(workflow.started_at) - 900 }}"}}
      - {id: hog, tool: metrics, args: {query: hog, node: "${{ steps.node.node }}", since: "${{ int(workflow.started_at) - 900 }}"}}
      - {id: its, tool: metrics, args: {query: pod, name: "${{ steps.hog.pod }}", since: "${{ int(workflow.started_at) - 900 }}"}}
      - {id: events, tool: check, args: {query: events, uid: "${{ steps.its.uid }}"}}
      - {id: tell, tool: chat, args: {text: "${{ steps.events.value }}"}}
  # One time in four, scaling changes the answers.
  - name: behind-a-fix
    input: service
    steps:
      - {id: grow, tool: scale, args: {service: "${{ input.service }}"}}
      - {id: settle, wait: 8}
      - {id: pod, tool: metrics, args: {query: worst-pod, service: "${{ input.service }}", since: "${{ int(workflow.started_at) - 900 }}"}}
      - {id: node, tool: metrics, args: {query: pod-info, pod: "${{ steps.pod.pod }}", since: "${{ int(workflow.started_at) - 900 }}"}}
      - {id: hog, tool: metrics, args: {query: hog, node: "${{ steps.node.node }}", since: "${{ int(workflow.started_at) - 900 }}"}}
      - {id: its, tool: metrics, args: {query: pod, name: "${{ steps.hog.pod }}", since: "${{ int(workflow.started_at) - 900 }}"}}
      - {id: events, tool: check, args: {query: events, uid: "${{ steps.its.uid }}"}}
      - {id: tell, tool: chat, args: {text: "${{ steps.events.value }}"}}
