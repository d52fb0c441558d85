# The shapes of six public runbooks, at low traffic: which call needs which, and how long each takes.
# The odds are assumed. This file was fixed before any tuning.
extends: standard
rate: 2
services: 40
tools:
  kube: {effect: read, median: 0.5, sigma: 0.4}
  metrics: {sigma: 0.4}
  heavy: {effect: read, median: 4.0, sigma: 0.4}
  logs: {median: 2.5, sigma: 0.4}
  inspect: {effect: read, median: 2.0, sigma: 0.4}
  clean: {effect: write, median: 2.0, sigma: 0.4}
  chat: {effect: write, median: 0.4, sigma: 0.4, affects: []}

answers:
  default:
    value: {values: [[0, 1000]]}
  chat:
    ts: {unique: ts-}
    ok: {values: [true]}
  clean:
    run: {unique: run-}
  # Each alert is about a new pod, on any node.
  pod:
    uid: {unique: uid-}
    node: {names: 40, prefix: node-}
  node-address:
    address: {names: 40, prefix: 10.0.0., by: service, odds: [1]}
  disk:
    percent: {values: [[91, 100], [40, 90]], ranked: true, odds: [0.9, 0.1]}
  burn:
    rate: {values: [[15, 90], [0, 14]], ranked: true, odds: [0.9, 0.1]}
  # No rollout comes between two alerts.
  deployment:
    hash: {names: 400, prefix: hash-, by: service, odds: [1]}
  replica-set:
    name: {names: 400, prefix: set-, by: hash, odds: [1]}
  unready-pod:
    name: {names: 400, prefix: pod-, by: set, odds: [1]}
  placement:
    node: {names: 40, prefix: node-, by: pod, odds: [1]}
  # The culprit never changes.
  top-metric:
    name: {names: 400, prefix: metric-, by: service, odds: [1]}
  top-job:
    name: {names: 40, prefix: job-, by: service, odds: [1]}

runbooks:
  # kube-prometheus's KubePodCrashLooping, with two checks of the node. The slow read needs nothing.
  - name: crash-looping
    steps:
      - {id: pod, tool: kube, args: {query: pod, pod: "${{ input.group }}"}}
      - {id: events, tool: kube, args: {query: events, uid: "${{ steps.pod.uid }}"}}
      - {id: template, tool: kube, args: {query: template, service: "${{ input.service }}"}}
      - {id: logs, tool: logs, args: {pod: "${{ input.group }}"}}
      - {id: node, tool: kube, args: {query: node, node: "${{ steps.pod.node }}"}}
      - {id: memory, tool: metrics, args: {query: memory, node: "${{ steps.pod.node }}"}}
      - {id: report, tool: chat, args: {logs: "${{ steps.logs.value }}", memory: "${{ steps.memory.value }}"}}
    output: {message: "${{ steps.report.ts }}"}

  # Robusta's node_cpu_enricher: four queries, one of them after a quick look-up.
  - name: node-cpu
    steps:
      - {id: node, tool: kube, args: {query: node-address, service: "${{ input.service }}"}}
      - {id: total, tool: metrics, args: {query: total, instance: "${{ steps.node.address }}"}}
      - {id: containers, tool: metrics, args: {query: containers, service: "${{ input.service }}"}}
      - {id: usage, tool: metrics, args: {query: usage, service: "${{ input.service }}"}}
      - {id: requests, tool: metrics, args: {query: requests, service: "${{ input.service }}"}}
      - {id: report, tool: chat, args: {total: "${{ steps.total.value }}", usage: "${{ steps.usage.value }}"}}
    output: {message: "${{ steps.report.ts }}"}

  # StackStorm's diskspace_remediation: write, read, write, read, write.
  - name: disk-space
    steps:
      - {id: announce, tool: chat, args: {service: "${{ input.service }}"}}
      - {id: check, tool: inspect, if: steps.announce.ok, args: {query: disk, service: "${{ input.service }}"}}
      - {id: clean, tool: clean, if: steps.check.percent > 90, args: {service: "${{ input.service }}"}}
      - {id: recheck, tool: metrics, if: steps.clean != null, args: {query: free, service: "${{ input.service }}"}}
      - {id: report, tool: chat, args: {free: "${{ steps.recheck != null ? steps.recheck.value : 0 }}"}}
    output: {message: "${{ steps.report.ts }}"}

  # kube-prometheus's KubeAPIErrorBudgetBurn. Of the slow queries, only the condition can be guessed.
  - name: api-budget-burn
    steps:
      - {id: burn, tool: metrics, args: {query: burn, service: "${{ input.service }}"}}
      - {id: servers, tool: kube, args: {query: servers, service: "${{ input.service }}"}}
      - {id: errors, tool: heavy, if: steps.burn.rate > 14, args: {query: errors, service: "${{ input.service }}"}}
      - {id: slow, tool: heavy, if: steps.burn.rate > 14, args: {query: slow, service: "${{ input.service }}"}}
      - {id: report, tool: chat, args: {slow: "${{ steps.slow != null ? steps.slow.value : 0 }}"}}
    output: {message: "${{ steps.report.ts }}"}

  # kube-prometheus's KubeDeploymentReplicasMismatch: a chain of quick look-ups.
  - name: replicas-mismatch
    steps:
      - {id: deployment, tool: kube, args: {query: deployment, service: "${{ input.service }}"}}
      - {id: events, tool: kube, args: {query: events, service: "${{ input.service }}"}}
      - {id: set, tool: kube, args: {query: replica-set, hash: "${{ steps.deployment.hash }}"}}
      - {id: set_events, tool: kube, args: {query: events, set: "${{ steps.set.name }}"}}
      - {id: pod, tool: kube, args: {query: unready-pod, set: "${{ steps.set.name }}"}}
      - {id: pod_events, tool: kube, args: {query: events, pod: "${{ steps.pod.name }}"}}
      - {id: placement, tool: kube, args: {query: placement, pod: "${{ steps.pod.name }}"}}
      - {id: report, tool: chat, args: {pod: "${{ steps.pod.name }}", node: "${{ steps.placement.node }}"}}
    output: {message: "${{ steps.report.ts }}"}

  # Grafana's cardinality troubleshooter: two chains of slow queries, whose answers repeat.
  - name: cardinality
    steps:
      - {id: series, tool: metrics, args: {query: series, service: "${{ input.service }}"}}
      - {id: metric, tool: heavy, args: {query: top-metric, service: "${{ input.service }}"}}
      - {id: labels, tool: heavy, args: {query: labels, metric: "${{ steps.metric.name }}"}}
      - {id: job, tool: heavy, args: {query: top-job, service: "${{ input.service }}"}}
      - {id: targets, tool: heavy, args: {query: targets, job: "${{ steps.job.name }}"}}
      - {id: report, tool: chat, args: {metric: "${{ steps.metric.name }}", labels: "${{ steps.labels.value }}"}}
    output: {message: "${{ steps.report.ts }}"}
