# Seven on-call runbooks. This file was fixed before any tuning, so that results stay comparable:
# to try other runbooks or odds, extend it.
extends: standard
drift: 600
tools:
  logs: {fails: 0.003, loses: 0.001}
  check: {fails: 0.003, loses: 0.001}
  metrics: {fails: 0.003, loses: 0.001}
  config: {fails: 0.003, loses: 0.001}
  # Waking someone or filing a ticket changes no reading. Scaling can change any of them.
  page: {affects: [], loses: 0.001}
  scale: {loses: 0.001}
  ticket: {affects: [], fails: 0.003, loses: 0.001}

answers:
  # config
  owner:
    team: {names: 40, prefix: team-, by: service, odds: [0.95]}
  on-call:
    person: {names: 120, prefix: oncall-, by: team, odds: [0.86, 0.12], drifts: true}
  deployment:
    replicas: {values: [2, 3, 4, 6, 8, 12], by: service, odds: [0.88, 0.08]}
  last-deploy:
    minutes_ago: {values: [[61, 9000], [1, 60]], ranked: true, odds: [0.72, 0.28]}
    version: {names: 400, prefix: build-, by: service, odds: [0.94, 0.05], drifts: true}
  datastore:
    cluster: {names: 30, prefix: db-, by: service, odds: [0.98]}
  subscription:
    topic: {names: 80, prefix: topic-, by: service, odds: [0.96]}
  failover-target:
    zone: {values: [zone-a, zone-b, zone-c, zone-d], by: zone, odds: [0.95]}
  # metrics
  error-rate:
    per_mille:
      values: [[51, 400], [0, 50]]
      ranked: true
      odds: [0.82, 0.18]
      after: {write: scale, then: {values: [[0, 50], [51, 400]], ranked: true, odds: [0.85, 0.15]}}
  p99:
    millis:
      values: [[801, 9000], [40, 800]]
      ranked: true
      odds: [0.8, 0.2]
      after: {write: scale, then: {values: [[40, 800], [801, 9000]], ranked: true, odds: [0.8, 0.2]}}
  cpu:
    percent: {values: [[81, 100], [10, 80]], ranked: true, odds: [0.7, 0.3]}
  memory:
    percent: {values: [[91, 100], [30, 90]], ranked: true, odds: [0.82, 0.18]}
  traffic:
    percent_of_usual: {values: [[60, 150], [151, 600]], ranked: true, odds: [0.78, 0.22]}
  slowest-dependency:
    service: {names: 60, prefix: backend-, by: service, odds: [0.66, 0.2, 0.08], drifts: true}
  connections:
    percent_used: {values: [[86, 100], [20, 85]], by: cluster, odds: [0.85, 0.15], drifts: true}
  replica-lag:
    seconds: {values: [[0, 30], [31, 900]], ranked: true, odds: [0.9, 0.1]}
  backlog:
    messages:
      values: [[10001, 900000], [0, 10000]]
      ranked: true
      odds: [0.9, 0.1]
      after: {write: scale, then: {values: [[0, 10000], [10001, 900000]], ranked: true, odds: [0.75, 0.25]}}
  hottest-partition:
    partition: {names: 12, prefix: p, by: topic, odds: [0.5, 0.2, 0.1], drifts: true}
  worst-zone:
    zone: {values: [zone-a, zone-b, zone-c, zone-d], odds: [0.7, 0.18], drifts: true}
  worst-pod:
    pod: {names: 12, prefix: pod-, by: service, odds: [0.35, 0.2, 0.15]}
  # logs
  top-error:
    hits: {values: [[101, 20000], [0, 100]], ranked: true, odds: [0.92, 0.08]}
    signature:
      values: [upstream-timeout, connection-refused, null-reference, pool-exhausted, bad-gateway, quota-exceeded]
      by: service
      odds: [0.74, 0.14, 0.06]
      drifts: true
  failing-callee:
    service: {names: 60, prefix: backend-, by: service, odds: [0.7, 0.17, 0.07], drifts: true}
  slow-statement:
    fingerprint: {names: 200, prefix: stmt-, by: cluster, odds: [0.62, 0.2, 0.08], drifts: true}
  statement-caller:
    service: {names: 60, prefix: backend-, by: fingerprint, odds: [0.9, 0.07]}
  exit-reason:
    reason: {values: [oom-killed, failed-probe, panic, evicted], ranked: true, odds: [0.68, 0.17, 0.1, 0.05]}
  poison-messages:
    hits: {values: [[0, 0], [1, 300]], ranked: true, odds: [0.88, 0.12]}
  errors-in-version:
    hits: {values: [[101, 8000], [0, 100]], ranked: true, odds: [0.66, 0.34]}
  long-pauses:
    hits: {values: [[0, 5], [6, 200]], ranked: true, odds: [0.8, 0.2]}
  top-client:
    client: {names: 300, prefix: client-, by: service, odds: [0.45, 0.2, 0.1], drifts: true}
  # check
  health:
    healthy: {values: [true, false], ranked: true, odds: [0.8, 0.2]}
  probe:
    passing:
      values: [false, true]
      ranked: true
      odds: [0.8, 0.2]
      after: {write: scale, then: {values: [true, false], ranked: true, odds: [0.9, 0.1]}}
  headroom:
    available: {values: [true, false], ranked: true, odds: [0.92, 0.08]}
  query-plan:
    full_scan: {values: [true, false], by: fingerprint, odds: [0.94, 0.06]}
  node:
    pressure: {values: [none, memory, disk], ranked: true, odds: [0.87, 0.09, 0.04]}

runbooks:
  # Follow the errors to the service that causes them, and wake its owner rather than ours.
  - name: error-spike
    steps:
      - {id: rate, tool: metrics, args: {query: error-rate, service: "${{ input.service }}"}}
      - {id: errors, tool: logs, args: {query: top-error, service: "${{ input.service }}"}}
      - {id: deploy, tool: config, args: {query: last-deploy, service: "${{ input.service }}"}}
      - id: callee
        tool: logs
        if: steps.errors.hits > 100
        args: {query: failing-callee, service: "${{ input.service }}", signature: "${{ steps.errors.signature }}"}
      - id: callee_health
        tool: check
        if: steps.callee != null
        args: {query: health, service: "${{ steps.callee.service }}"}
      - id: callee_errors
        tool: logs
        if: steps.callee != null
        args: {query: top-error, service: "${{ steps.callee.service }}"}
      - id: owner
        tool: config
        args: {query: owner, service: "${{ steps.callee != null ? steps.callee.service : input.service }}"}
      - {id: on_call, tool: config, args: {query: on-call, team: "${{ steps.owner.team }}"}}
      - id: page
        tool: page
        args:
          to: "${{ steps.on_call.person }}"
          urgency: "${{ steps.rate.per_mille > 50 ? 'high' : 'low' }}"
          summary: "${{ input.service }} is failing with ${{ steps.errors.signature }}"
      - id: ticket
        tool: ticket
        args:
          team: "${{ steps.owner.team }}"
          incident: "${{ steps.page.incident }}"
          errors: "${{ steps.errors.hits }}"
          recent_deploy: "${{ steps.deploy.minutes_ago <= 60 }}"
          callee_down: "${{ steps.callee_health != null && !steps.callee_health.healthy }}"
          cause: "${{ steps.callee_errors != null ? steps.callee_errors.signature : steps.errors.signature }}"
    output: {incident: "${{ steps.page.incident }}", ticket: "${{ steps.ticket.ticket }}"}

  # Add replicas if the service itself is short of CPU, and see whether that helped.
  - name: slow-responses
    steps:
      - {id: latency, tool: metrics, args: {query: p99, service: "${{ input.service }}"}}
      - {id: cpu, tool: metrics, args: {query: cpu, service: "${{ input.service }}"}}
      - {id: dependency, tool: metrics, args: {query: slowest-dependency, service: "${{ input.service }}"}}
      - {id: dependency_health, tool: check, args: {query: health, service: "${{ steps.dependency.service }}"}}
      - id: pauses
        tool: logs
        if: steps.latency.millis > 800 && steps.dependency_health.healthy
        args: {query: long-pauses, service: "${{ input.service }}"}
      - {id: deployment, tool: config, args: {query: deployment, service: "${{ input.service }}"}}
      - id: room
        tool: check
        if: steps.cpu.percent > 80 && steps.dependency_health.healthy
        args: {query: headroom, service: "${{ input.service }}", replicas: "${{ steps.deployment.replicas * 2 }}"}
      - {id: owner, tool: config, args: {query: owner, service: "${{ input.service }}"}}
      - id: scale
        tool: scale
        if: steps.room != null && steps.room.available
        args: {service: "${{ input.service }}", replicas: "${{ steps.deployment.replicas * 2 }}"}
      - id: recheck
        tool: metrics
        if: steps.scale != null
        args: {query: p99, service: "${{ input.service }}"}
      - id: page
        tool: page
        if: steps.recheck == null || steps.recheck.millis > 800
        args: {to: "${{ steps.owner.team }}", summary: "${{ input.service }} p99 is ${{ steps.latency.millis }} ms"}
      - id: ticket
        tool: ticket
        args:
          team: "${{ steps.owner.team }}"
          slowest_dependency: "${{ steps.dependency.service }}"
          gc_trouble: "${{ steps.pauses != null && steps.pauses.hits > 5 }}"
          scaled: "${{ steps.scale != null }}"
    output: {ticket: "${{ steps.ticket.ticket }}", fixed: "${{ steps.page == null }}"}

  # Find the statement that loads the database, and who sends it.
  - name: database-saturation
    steps:
      - {id: store, tool: config, args: {query: datastore, service: "${{ input.service }}"}}
      - {id: connections, tool: metrics, args: {query: connections, cluster: "${{ steps.store.cluster }}"}}
      - {id: lag, tool: metrics, args: {query: replica-lag, cluster: "${{ steps.store.cluster }}"}}
      - {id: statement, tool: logs, args: {query: slow-statement, cluster: "${{ steps.store.cluster }}"}}
      - id: plan
        tool: check
        args: {query: query-plan, cluster: "${{ steps.store.cluster }}", fingerprint: "${{ steps.statement.fingerprint }}"}
      - {id: caller, tool: logs, args: {query: statement-caller, fingerprint: "${{ steps.statement.fingerprint }}"}}
      - {id: deploy, tool: config, args: {query: last-deploy, service: "${{ steps.caller.service }}"}}
      - {id: owner, tool: config, args: {query: owner, service: "${{ steps.caller.service }}"}}
      - {id: on_call, tool: config, args: {query: on-call, team: "${{ steps.owner.team }}"}}
      - id: scale
        tool: scale
        if: steps.connections.percent_used > 85 && steps.lag.seconds <= 30
        args: {service: "${{ steps.store.cluster }}-readers", add: 1}
      - id: page
        tool: page
        args:
          to: "${{ steps.on_call.person }}"
          summary: "${{ steps.statement.fingerprint }} is saturating ${{ steps.store.cluster }}"
      - id: ticket
        tool: ticket
        args:
          team: "${{ steps.owner.team }}"
          incident: "${{ steps.page.incident }}"
          needs_index: "${{ steps.plan.full_scan }}"
          version: "${{ steps.deploy.version }}"
    output: {incident: "${{ steps.page.incident }}", statement: "${{ steps.statement.fingerprint }}"}

  # Add consumers, unless a bad message is what holds them up.
  - name: queue-backlog
    steps:
      - {id: subscription, tool: config, args: {query: subscription, service: "${{ input.service }}"}}
      - {id: backlog, tool: metrics, args: {query: backlog, topic: "${{ steps.subscription.topic }}"}}
      - id: partition
        tool: metrics
        if: steps.backlog.messages > 10000
        args: {query: hottest-partition, topic: "${{ steps.subscription.topic }}"}
      - id: poison
        tool: logs
        if: steps.partition != null
        args: {query: poison-messages, service: "${{ input.service }}", partition: "${{ steps.partition.partition }}"}
      - {id: broker, tool: check, args: {query: health, service: "broker/${{ steps.subscription.topic }}"}}
      - {id: deployment, tool: config, args: {query: deployment, service: "${{ input.service }}"}}
      - id: room
        tool: check
        if: steps.poison != null && steps.poison.hits == 0 && steps.broker.healthy
        args: {query: headroom, service: "${{ input.service }}", replicas: "${{ steps.deployment.replicas + 4 }}"}
      - {id: owner, tool: config, args: {query: owner, service: "${{ input.service }}"}}
      - id: scale
        tool: scale
        if: steps.room != null && steps.room.available
        args: {service: "${{ input.service }}", replicas: "${{ steps.deployment.replicas + 4 }}"}
      - id: recheck
        tool: metrics
        if: steps.scale != null
        args: {query: backlog, topic: "${{ steps.subscription.topic }}"}
      - id: page
        tool: page
        if: "(steps.recheck != null ? steps.recheck.messages : steps.backlog.messages) > 10000"
        args: {to: "${{ steps.owner.team }}", summary: "${{ steps.subscription.topic }} is not draining"}
      - id: ticket
        tool: ticket
        args: {team: "${{ steps.owner.team }}", backlog: "${{ steps.backlog.messages }}", scaled: "${{ steps.scale != null }}"}
    output: {ticket: "${{ steps.ticket.ticket }}"}

  # Customers are affected, so wake someone first and gather the evidence while they log in.
  - name: service-down
    steps:
      - {id: owner, tool: config, args: {query: owner, service: "${{ input.service }}"}}
      - {id: on_call, tool: config, args: {query: on-call, team: "${{ steps.owner.team }}"}}
      - {id: page, tool: page, args: {to: "${{ steps.on_call.person }}", summary: "${{ input.service }} is down"}}
      - {id: probe, tool: check, args: {query: probe, service: "${{ input.service }}"}}
      - id: zone
        tool: metrics
        if: "!steps.probe.passing"
        args: {query: worst-zone, service: "${{ input.service }}"}
      - id: errors
        tool: logs
        if: steps.zone != null
        args: {query: top-error, service: "${{ input.service }}", zone: "${{ steps.zone.zone }}"}
      - id: target
        tool: config
        if: steps.zone != null
        args: {query: failover-target, zone: "${{ steps.zone.zone }}"}
      - {id: deployment, tool: config, args: {query: deployment, service: "${{ input.service }}"}}
      - id: room
        tool: check
        if: steps.errors != null && steps.errors.hits > 100
        args: {query: headroom, zone: "${{ steps.target.zone }}", replicas: "${{ steps.deployment.replicas }}"}
      - id: scale
        tool: scale
        if: steps.room != null && steps.room.available
        args: {service: "${{ input.service }}", zone: "${{ steps.target.zone }}", add: "${{ steps.deployment.replicas }}"}
      - id: recheck
        tool: check
        if: steps.scale != null
        args: {query: probe, service: "${{ input.service }}"}
      - id: escalate
        tool: page
        if: steps.recheck != null && !steps.recheck.passing
        args: {to: "${{ steps.owner.team }}-lead", summary: "${{ input.service }} is still down after failover"}
      - id: ticket
        tool: ticket
        args:
          team: "${{ steps.owner.team }}"
          incident: "${{ steps.page.incident }}"
          cause: "${{ steps.errors != null ? steps.errors.signature : 'recovered by itself' }}"
    output: {incident: "${{ steps.page.incident }}", failed_over: "${{ steps.scale != null }}"}

  # Tell a bad build from a bad node and from a lack of memory.
  - name: crash-loop
    steps:
      - {id: pod, tool: metrics, args: {query: worst-pod, service: "${{ input.service }}"}}
      - {id: exit, tool: logs, args: {query: exit-reason, service: "${{ input.service }}", pod: "${{ steps.pod.pod }}"}}
      - {id: node, tool: check, args: {query: node, service: "${{ input.service }}", pod: "${{ steps.pod.pod }}"}}
      - id: memory
        tool: metrics
        if: steps.exit.reason == 'oom-killed'
        args: {query: memory, service: "${{ input.service }}"}
      - {id: deploy, tool: config, args: {query: last-deploy, service: "${{ input.service }}"}}
      - id: new_errors
        tool: logs
        if: steps.deploy.minutes_ago <= 60
        args: {query: errors-in-version, service: "${{ input.service }}", version: "${{ steps.deploy.version }}"}
      - id: owner
        tool: config
        args: {query: owner, service: "${{ steps.node.pressure == 'none' ? input.service : 'platform' }}"}
      - {id: on_call, tool: config, args: {query: on-call, team: "${{ steps.owner.team }}"}}
      - id: page
        tool: page
        args: {to: "${{ steps.on_call.person }}", summary: "${{ input.service }} keeps restarting: ${{ steps.exit.reason }}"}
      - id: ticket
        tool: ticket
        args:
          team: "${{ steps.owner.team }}"
          incident: "${{ steps.page.incident }}"
          raise_memory: "${{ steps.memory != null && steps.memory.percent > 90 }}"
          roll_back: "${{ steps.new_errors != null && steps.new_errors.hits > 100 }}"
    output: {incident: "${{ steps.page.incident }}", reason: "${{ steps.exit.reason }}"}

  # Look at every signal at once, then at the dependency and the client that stand out.
  - name: budget-burn
    steps:
      - {id: rate, tool: metrics, args: {query: error-rate, service: "${{ input.service }}"}}
      - {id: latency, tool: metrics, args: {query: p99, service: "${{ input.service }}"}}
      - {id: traffic, tool: metrics, args: {query: traffic, service: "${{ input.service }}"}}
      - {id: cpu, tool: metrics, args: {query: cpu, service: "${{ input.service }}"}}
      - id: errors
        tool: logs
        if: steps.rate.per_mille > 50
        args: {query: top-error, service: "${{ input.service }}"}
      - id: client
        tool: logs
        if: steps.traffic.percent_of_usual > 150
        args: {query: top-client, service: "${{ input.service }}"}
      - id: dependency
        tool: metrics
        if: steps.latency.millis > 800
        args: {query: slowest-dependency, service: "${{ input.service }}"}
      - id: dependency_errors
        tool: logs
        if: steps.dependency != null
        args: {query: top-error, service: "${{ steps.dependency.service }}"}
      - id: dependency_health
        tool: check
        if: steps.dependency_errors != null && steps.dependency_errors.hits > 100
        args: {query: health, service: "${{ steps.dependency.service }}"}
      - {id: deployment, tool: config, args: {query: deployment, service: "${{ input.service }}"}}
      - id: owner
        tool: config
        args:
          query: owner
          service: "${{ steps.dependency_health != null && !steps.dependency_health.healthy ? steps.dependency.service : input.service }}"
      - {id: on_call, tool: config, args: {query: on-call, team: "${{ steps.owner.team }}"}}
      - id: scale
        tool: scale
        if: steps.traffic.percent_of_usual > 150 && steps.cpu.percent > 80
        args: {service: "${{ input.service }}", replicas: "${{ steps.deployment.replicas * 2 }}"}
      - id: page
        tool: page
        args: {to: "${{ steps.on_call.person }}", summary: "${{ input.service }} is burning its error budget"}
      - id: ticket
        tool: ticket
        args:
          team: "${{ steps.owner.team }}"
          incident: "${{ steps.page.incident }}"
          signature: "${{ steps.errors != null ? steps.errors.signature : 'none' }}"
          noisy_client: "${{ steps.client != null ? steps.client.client : 'none' }}"
    output: {incident: "${{ steps.page.incident }}", ticket: "${{ steps.ticket.ticket }}"}
