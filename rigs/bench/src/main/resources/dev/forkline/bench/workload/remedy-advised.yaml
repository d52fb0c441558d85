# As remedy, with the missing `affects`, each notice above the reads that it does not use, and
# writes side by side. This file was fixed before any tuning.
extends: remedy
tools:
  desk: {affects: []}
runbooks:
  - name: restart-failed-pods
    input: service
    steps:
      - {id: failed, tool: kube, args: {query: pods, service: "${{ input.service }}"}}
      - {id: lines, tool: logs, for_each: steps.failed.pods, args: {query: lines, pod: "${{ item }}", since: "${{ int(workflow.started_at) - 900 }}"}, on_error: continue}
      - {id: restart, tool: patch, for_each: steps.failed.pods, at_once: 10, args: {delete: "${{ item }}"}}
      - {id: tell, tool: chat, args: {text: "${{ [steps.lines, steps.restart] }}"}}
  - name: roll-back
    input: service
    steps:
      - {id: deploy, tool: config, args: {query: last-deploy, service: "${{ input.service }}"}}
      - {id: errors, tool: logs, args: {query: errors-in-version, version: "${{ steps.deploy.version }}", since: "${{ int(workflow.started_at) - 900 }}"}}
      - {id: fine, if: steps.errors.hits < 100, end: completed}
      - together:
          - {id: announce, tool: chat, args: {text: "${{ steps.deploy.version }}"}}
          - {id: undo, tool: patch, args: {undo: "${{ input.service }}"}}
      - {id: ready, tool: kube, args: {query: ready, service: "${{ input.service }}"}, until: output.ready, every: 5}
      - {id: pod, tool: metrics, args: {query: worst-pod, service: "${{ input.service }}", since: "${{ int(workflow.started_at) - 900 }}"}}
      - {id: resolve, tool: page, args: {text: "${{ steps.pod.pod }}"}}
      - {id: lines, tool: logs, args: {query: lines, pod: "${{ steps.pod.pod }}", since: "${{ int(workflow.started_at) - 900 }}"}, on_error: continue}
      - {id: tell, tool: chat, args: {text: "${{ steps.lines }}"}}
  - name: scale-and-check
    input: service
    steps:
      - {id: upstream, tool: metrics, args: {query: worst-upstream, service: "${{ input.service }}", since: "${{ int(workflow.started_at) - 900 }}"}}
      - {id: room, tool: check, args: {query: headroom, service: "${{ steps.upstream.service }}"}}
      - {id: grow, tool: scale, if: steps.room.available, args: {service: "${{ steps.upstream.service }}"}}
      - {id: settle, wait: 10}
      - {id: pod, tool: metrics, args: {query: worst-pod, service: "${{ steps.upstream.service }}", since: "${{ int(workflow.started_at) - 900 }}"}}
      - {id: node, tool: metrics, args: {query: pod-info, pod: "${{ steps.pod.pod }}", since: "${{ int(workflow.started_at) - 900 }}"}}
      - {id: busy, tool: metrics, args: {query: node-busy, node: "${{ steps.node.node }}", since: "${{ int(workflow.started_at) - 900 }}"}}
      - {id: hog, tool: metrics, if: steps.busy.percent > 90, args: {query: hog, node: "${{ steps.node.node }}", since: "${{ int(workflow.started_at) - 900 }}"}}
      - {id: tell, tool: chat, args: {text: "${{ [steps.grow, steps.hog] }}"}}
  - name: drain-node
    input: pod
    steps:
      - {id: pod, tool: kube, args: {query: pod, name: "${{ input.pod }}"}}
      - {id: busy, tool: metrics, args: {query: node-busy, node: "${{ steps.pod.node }}", since: "${{ int(workflow.started_at) - 900 }}"}}
      - {id: cordon, tool: patch, args: {cordon: "${{ steps.pod.node }}", why: "${{ steps.busy.percent }}"}}
      - {id: pods, tool: kube, args: {query: pods-on, node: "${{ steps.pod.node }}"}}
      - {id: budgets, tool: kube, for_each: steps.pods.pods, args: {query: budget, pod: "${{ item }}"}}
      - {id: evict, tool: patch, if: size(steps.budgets) > 0, for_each: steps.pods.pods, at_once: 10, args: {evict: "${{ item }}"}}
      - together:
          - {id: ticket, tool: ticket, args: {text: "${{ steps.evict }}"}}
          - {id: tell, tool: chat, args: {text: "${{ steps.evict }}"}}
  - name: disk-space
    input: claim
    steps:
      - {id: announce, tool: chat, args: {text: "${{ input.claim }}"}}
      - {id: mount, tool: metrics, args: {query: mounted-by, claim: "${{ input.claim }}", since: "${{ int(workflow.started_at) - 900 }}"}}
      - {id: biggest, tool: check, args: {query: biggest-folder, pod: "${{ steps.mount.pod }}", container: db}}
      - {id: clean, tool: clean, args: {pod: "${{ steps.mount.pod }}", folder: "${{ steps.biggest.folder }}"}}
      - {id: free, tool: metrics, args: {query: free, claim: "${{ input.claim }}", since: "${{ int(workflow.started_at) - 900 }}"}}
      - {id: tell, tool: chat, args: {text: "${{ steps.free.value }}"}}
  - name: declare-incident
    input: service
    steps:
      - {id: record, tool: desk, args: {open: "${{ input.service }}"}}
      - together:
          - {id: room, tool: desk, args: {channel: "${{ steps.record.id }}"}}
          - {id: page, tool: page, args: {text: "${{ steps.record.id }}"}}
      - {id: upstream, tool: metrics, args: {query: worst-upstream, service: "${{ input.service }}", since: "${{ int(workflow.started_at) - 900 }}"}}
      - {id: pod, tool: metrics, args: {query: worst-pod, service: "${{ steps.upstream.service }}", since: "${{ int(workflow.started_at) - 900 }}"}}
      - {id: lines, tool: logs, args: {query: lines, pod: "${{ steps.pod.pod }}", since: "${{ int(workflow.started_at) - 900 }}"}, on_error: continue}
      - {id: deploy, tool: config, args: {query: last-deploy, service: "${{ steps.upstream.service }}"}}
      - together:
          - {id: note, tool: desk, args: {id: "${{ steps.record.id }}", text: "${{ [steps.lines, steps.deploy] }}"}}
          - {id: tell, tool: chat, args: {to: "${{ steps.room.id }}", text: "${{ steps.pod.pod }}"}}
