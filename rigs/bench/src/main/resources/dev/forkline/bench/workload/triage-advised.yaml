# As triage, with each notice above the reads that it does not use, writes side by side, and a hint
# for each search that a later read needs. This file was fixed before any tuning.
extends: triage
runbooks:
  - name: crash-loop
    input: pod
    steps:
      - {id: pod, tool: kube, args: {query: pod, name: "${{ input.pod }}"}}
      - {id: last, tool: logs, args: {query: pod-error, pod: "${{ input.pod }}", container: "${{ steps.pod.container }}", since: "${{ int(workflow.started_at) - 900 }}"}, hint: peek}
      - {id: set, tool: kube, args: {query: replica-set, name: "${{ steps.pod.owner }}"}}
      - {id: owner, tool: config, args: {query: owner, service: "${{ steps.set.owner }}"}}
      - {id: on_call, tool: config, args: {query: on-call, team: "${{ steps.owner.team }}"}}
      - {id: page, tool: page, args: {to: "${{ steps.on_call.person }}", text: "${{ steps.last.signature }}"}}
      - {id: events, tool: kube, args: {query: events, uid: "${{ steps.pod.uid }}"}, on_error: continue}
      - {id: deploy, tool: config, args: {query: last-deploy, service: "${{ steps.set.owner }}"}}
      - {id: spread, tool: logs, args: {query: count, service: "${{ steps.set.owner }}", signature: "${{ steps.last.signature }}", since: "${{ int(workflow.started_at) - 900 }}"}, on_error: continue}
      - {id: busy, tool: metrics, args: {query: node-busy, node: "${{ steps.pod.node }}", since: "${{ int(workflow.started_at) - 900 }}"}, on_error: continue}
      - {id: tell, tool: chat, args: {text: "${{ [steps.events, steps.deploy, steps.spread, steps.busy] }}"}}
  - name: upstream-outage
    input: service
    steps:
      - {id: upstream, tool: metrics, args: {query: worst-upstream, service: "${{ input.service }}", since: "${{ int(workflow.started_at) - 900 }}"}}
      - {id: pod, tool: metrics, args: {query: worst-pod, service: "${{ steps.upstream.service }}", since: "${{ int(workflow.started_at) - 900 }}"}}
      - {id: node, tool: metrics, args: {query: pod-info, pod: "${{ steps.pod.pod }}", since: "${{ int(workflow.started_at) - 900 }}"}}
      - {id: busy, tool: metrics, args: {query: node-busy, node: "${{ steps.node.node }}", since: "${{ int(workflow.started_at) - 900 }}"}}
      - {id: hog, tool: metrics, if: steps.busy.percent > 90, args: {query: hog, node: "${{ steps.node.node }}", since: "${{ int(workflow.started_at) - 900 }}"}}
      - {id: quiet, tool: silence, if: steps.hog != null, args: {text: "${{ steps.hog.pod }} starves ${{ steps.pod.pod }}"}}
      - {id: lines, tool: logs, args: {query: lines, pod: "${{ steps.pod.pod }}", since: "${{ int(workflow.started_at) - 900 }}"}, on_error: continue}
      - {id: tell, tool: chat, args: {text: "${{ steps.lines }}"}}
  - name: error-triage
    input: service
    steps:
      - {id: errors, tool: metrics, args: {query: error-rate, service: "${{ input.service }}", since: "${{ int(workflow.started_at) - 900 }}"}, on_error: continue}
      - {id: wake, tool: page, if: steps.errors == null || steps.errors.rate > 5, args: {text: "${{ input.service }}"}}
      - {id: pods, tool: metrics, if: steps.errors != null && steps.errors.rate > 5, args: {query: worst-pods, service: "${{ input.service }}", since: "${{ int(workflow.started_at) - 900 }}"}, on_error: continue}
      - {id: lines, tool: logs, if: steps.pods != null, for_each: steps.pods.pods, args: {query: lines, pod: "${{ item }}", since: "${{ int(workflow.started_at) - 900 }}"}, on_error: continue}
      - {id: tell, tool: chat, args: {text: "${{ steps.lines }}"}}
  - name: job-failed
    input: job
    steps:
      - {id: job, tool: kube, args: {query: job, name: "${{ input.job }}"}}
      - {id: cleared, if: "!steps.job.failed", end: completed}
      - {id: pods, tool: kube, args: {query: job-pods, name: "${{ input.job }}"}}
      - {id: lines, tool: logs, for_each: steps.pods.pods, args: {query: lines, pod: "${{ item }}", since: "${{ int(workflow.started_at) - 900 }}"}, on_error: continue}
      - {id: cron, tool: kube, args: {query: cron-job, name: "${{ steps.job.owner }}"}}
      - {id: history, tool: heavy, args: {query: failures, cron: "${{ steps.job.owner }}", since: "${{ int(workflow.started_at) - 900 }}"}, on_error: continue}
      - {id: owner, tool: config, args: {query: owner, service: "${{ steps.cron.service }}"}}
      - {id: ticket, tool: ticket, args: {team: "${{ steps.owner.team }}", text: "${{ [steps.lines, steps.history] }}"}}
      - {id: tell, tool: chat, args: {text: "${{ steps.ticket.id }}"}}
  - name: slow-requests
    input: service
    steps:
      - {id: route, tool: metrics, args: {query: slowest-route, service: "${{ input.service }}", since: "${{ int(workflow.started_at) - 900 }}"}}
      - {id: found, tool: traces, args: {query: search, service: "${{ input.service }}", route: "${{ steps.route.route }}", since: "${{ int(workflow.started_at) - 900 }}"}, hint: peek}
      - {id: span, tool: config, args: {query: slowest-span, trace: "${{ steps.found.trace }}"}}
      - {id: owner, tool: config, args: {query: owner, service: "${{ steps.span.service }}"}}
      - {id: on_call, tool: config, args: {query: on-call, team: "${{ steps.owner.team }}"}}
      - {id: page, tool: page, args: {to: "${{ steps.on_call.person }}", text: "${{ steps.span.service }}"}}
      - {id: errors, tool: logs, args: {query: top-error, service: "${{ steps.span.service }}", since: "${{ int(workflow.started_at) - 900 }}"}, on_error: continue}
      - {id: pod, tool: metrics, args: {query: worst-pod, service: "${{ steps.span.service }}", since: "${{ int(workflow.started_at) - 900 }}"}}
      - {id: lines, tool: logs, args: {query: lines, pod: "${{ steps.pod.pod }}", since: "${{ int(workflow.started_at) - 900 }}"}, on_error: continue}
      - {id: deploy, tool: config, args: {query: last-deploy, service: "${{ steps.span.service }}"}}
      - {id: ticket, tool: ticket, args: {page: "${{ steps.page.id }}", text: "${{ [steps.errors, steps.lines, steps.deploy] }}"}}
  - name: database-load
    input: instance
    steps:
      - {id: target, tool: metrics, args: {query: target-info, instance: "${{ input.instance }}", since: "${{ int(workflow.started_at) - 900 }}"}}
      - {id: connections, tool: metrics, args: {query: connections, cluster: "${{ steps.target.cluster }}", since: "${{ int(workflow.started_at) - 900 }}"}}
      - {id: statement, tool: logs, args: {query: slow-statement, cluster: "${{ steps.target.cluster }}", since: "${{ int(workflow.started_at) - 900 }}"}, hint: peek}
      - {id: caller, tool: logs, args: {query: caller, statement: "${{ steps.statement.id }}", since: "${{ int(workflow.started_at) - 900 }}"}, hint: peek}
      - {id: owner, tool: config, args: {query: owner, service: "${{ steps.caller.service }}"}}
      - {id: on_call, tool: config, args: {query: on-call, team: "${{ steps.owner.team }}"}}
      - {id: page, tool: page, args: {to: "${{ steps.on_call.person }}", text: "${{ steps.connections.value }}"}}
      - {id: plan, tool: check, args: {query: plan, cluster: "${{ steps.target.cluster }}", statement: "${{ steps.statement.id }}"}, on_error: continue}
      - {id: deploy, tool: config, args: {query: last-deploy, service: "${{ steps.caller.service }}"}}
      - {id: tell, tool: chat, args: {text: "${{ [steps.plan, steps.deploy] }}"}}
  - name: volume-filling
    input: claim
    steps:
      - {id: mount, tool: metrics, args: {query: mounted-by, claim: "${{ input.claim }}", since: "${{ int(workflow.started_at) - 900 }}"}}
      - {id: pod, tool: kube, args: {query: pod, name: "${{ steps.mount.pod }}"}}
      - {id: biggest, tool: check, args: {query: biggest-folder, pod: "${{ steps.mount.pod }}", container: "${{ steps.pod.container }}"}}
      - {id: files, tool: check, args: {query: files, pod: "${{ steps.mount.pod }}", folder: "${{ steps.biggest.folder }}"}, on_error: continue}
      - {id: growth, tool: heavy, args: {query: growth, set: "${{ steps.pod.owner }}", since: "${{ int(workflow.started_at) - 900 }}"}}
      - {id: owner, tool: config, args: {query: owner, service: "${{ steps.pod.owner }}"}}
      - {id: ticket, tool: ticket, args: {team: "${{ steps.owner.team }}", text: "${{ [steps.files, steps.growth] }}"}}
      - {id: tell, tool: chat, args: {text: "${{ steps.ticket.id }}"}}
  - name: error-spike
    input: service
    steps:
      - {id: errors, tool: logs, args: {query: top-error, service: "${{ input.service }}", since: "${{ int(workflow.started_at) - 900 }}"}}
      - {id: upstream, tool: metrics, args: {query: worst-upstream, service: "${{ input.service }}", since: "${{ int(workflow.started_at) - 900 }}"}}
      - {id: owner, tool: config, args: {query: owner, service: "${{ steps.upstream.service }}"}}
      - {id: on_call, tool: config, args: {query: on-call, team: "${{ steps.owner.team }}"}}
      - {id: page, tool: page, args: {to: "${{ steps.on_call.person }}", text: "${{ steps.errors.signature }}"}}
      - {id: theirs, tool: logs, args: {query: top-error, service: "${{ steps.upstream.service }}", since: "${{ int(workflow.started_at) - 900 }}"}, hint: peek}
      - {id: spread, tool: logs, args: {query: count, service: "${{ steps.upstream.service }}", signature: "${{ steps.theirs.signature }}", since: "${{ int(workflow.started_at) - 900 }}"}, on_error: continue}
      - {id: deploy, tool: config, args: {query: last-deploy, service: "${{ steps.upstream.service }}"}}
      - {id: change, tool: check, if: steps.deploy.minutes_ago < 60, args: {query: diff, version: "${{ steps.deploy.version }}"}, on_error: continue}
      - together:
          - {id: ticket, tool: ticket, args: {text: "${{ [steps.spread, steps.change] }}"}}
          - {id: tell, tool: chat, args: {text: "${{ steps.theirs.signature }}"}}
