groups:
  - name: forkline
    rules:
      # increase() misses a count that was made before its series was first scraped. So the alerts
      # take the whole of a counter that is new in the last 15 minutes, or whose process is.
      - record: instance:forkline:restarted15m
        expr: process_start_time_seconds != process_start_time_seconds offset 15m
      # The counters of these only seem new, since a process that ran then was not scraped.
      - record: instance:forkline:unseen15m
        expr: |
          (process_start_time_seconds == last_over_time(process_start_time_seconds[1d] offset 15m)
            or time() - process_start_time_seconds > 86400)
          unless process_start_time_seconds offset 15m
      - alert: ForklineWriteInDoubt
        expr: max by (namespace) (max_over_time(forkline_workflows_in_doubt[1m])) > 0
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} workflows in {{ $labels.namespace }} have a write in doubt."
          action: "Check in the tool whether each write happened, then run `forkline resolve`."
      - alert: ForklineApprovalWaiting
        expr: max by (namespace) (max_over_time(forkline_approvals_longest_wait_seconds[1m])) > 900
        labels: {severity: ticket}
        annotations:
          summary: "An approval in {{ $labels.namespace }} has waited for {{ $value | humanizeDuration }}."
          action: "Find it under Needs approval in the console, and ask one of its approvers to decide."
      - alert: ForklineNoticeLost
        expr: |
          (forkline_notices_lost_total > 0
            unless (forkline_notices_lost_total offset 15m unless on (job, instance) instance:forkline:restarted15m)
            unless on (job, instance) instance:forkline:unseen15m)
          or increase(forkline_notices_lost_total[15m]) > 0
        labels: {severity: page}
        annotations:
          summary: "A notice of a failure or a doubt may have reached nobody."
          action: "The log of {{ $labels.instance }} names the workflow. Tell its owner yourself."
      - alert: ForklineShardWithoutLeader
        expr: max(forkline_replicas_without_leader) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "A shard may have no leader, in which case its workflows stand still."
          action: "`forkline status` says what it waits for. Start the coordinators that are down."
      - alert: ForklineLeaderFailed
        expr: forkline_failed_leaders > 0
        labels: {severity: page}
        annotations:
          summary: "A shard's leader met a bug on {{ $labels.instance }}. If it keeps doing so, that shard's workflows stand still."
          action: "`forkline status --shards` names the shard. Report the error in that node's log."
      - alert: ForklineNoWorkers
        expr: forkline_workers == 0 and forkline_shards_led > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} has no worker, so it makes no calls."
          action: "Start workers, or check that they can reach this coordinator's `listen` address."
      - alert: ForklinePoolHasNoWorker
        expr: max by (namespace, pool) (forkline_pool_awaited) == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Workflows of {{ $labels.namespace }} wait for pool {{ $labels.pool }}, which has no worker. Their steps fail after their retry_for."
          action: "Ask the pool's owner to start a worker. The log of one that runs says why it has no link."
      - alert: ForklineRefusingWorkflows
        expr: forkline_refusing == 1
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} refuses new workflows."
          action: "`forkline status` says why. Add coordinators, heap or disk to match."
      - alert: ForklineCoordinatorDown
        expr: up{job="forkline"} == 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} does not answer."
          action: "Start it again, or replace it. Stop no other coordinator until it is ready."
      - alert: ForklineCoordinatorSick
        expr: avg_over_time(forkline_sick[5m]) > 0.2
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} gives its shards away, because of {{ $labels.cause }}."
          action: "The others carry its work. Its log has the readings. Mend the machine, or replace it."
      # The best view counts, since a coordinator that is cut off hears nobody. One region alone is no finding.
      - alert: ForklineRegionIndispensable
        expr: |
          max by (of_region) (forkline_survives_loss) == 0
          and on () max(count without (of_region) (forkline_survives_loss)) > 1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "The cluster would not survive the loss of region {{ $labels.of_region }}."
          action: "`forkline status` says why. Start the coordinators that are down, or add some in other regions."
      # A coordinator that is cut off hears of no later backup, so only those with a current copy count.
      - alert: ForklineBackupFailing
        expr: max(forkline_backup_failing and forkline_catalog_current == 1) == 1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Backups to the bucket fail, or old ones cannot be deleted."
          action: "`forkline backups` says why. Workflows go on meanwhile."
      - alert: ForklineBackupLate
        expr: max(forkline_backup_overdue_seconds and forkline_catalog_current == 1) > 900
        labels: {severity: ticket}
        annotations:
          summary: "The next backup to the bucket is {{ $value | humanizeDuration }} late."
          action: "`forkline backups` shows the last one, and any failure. With none, the bucket is too slow."
      - alert: ForklineCoordinatorNotReady
        expr: forkline_ready == 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has not caught up."
          action: "`GET /readyz` on it says what it waits for. Stop no other coordinator meanwhile."
      - alert: ForklineDiskFilling
        expr: forkline_disk_free_bytes / forkline_disk_total_bytes < 0.15
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanizePercentage }} of its disk left."
          action: "Free some space, or lower `disk_budget` in its config."
      - alert: ForklineCertificateExpiring
        # Lower it if your certificates last less than a month.
        expr: forkline_certificate_expiry_seconds < 7 * 86400
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "The certificate of {{ $labels.instance }} has {{ $value | humanizeDuration }} left."
          action: "Renew it. If you have, the node's log says why it keeps the old one."
      - alert: ForklineHeapHigh
        expr: min_over_time(forkline_heap_used_bytes[10m]) / forkline_heap_max_bytes > 0.8
        labels: {severity: ticket}
        annotations:
          summary: "The heap of {{ $labels.instance }} stays over 80% full."
          action: "Give it more heap, or add coordinators."
      - alert: ForklineLeadersBehind
        expr: forkline_loop_lag_seconds > 0.25
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "Events wait {{ $value | humanizeDuration }} for a thread on {{ $labels.instance }}."
          action: "Give it more cores, or add coordinators."
      - alert: ForklineClockSkew
        expr: abs(forkline_clock_skew_seconds) > 30
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "The clock of {{ $labels.instance }} is {{ $value | humanizeDuration }} off the cluster's."
          action: "Check its time service."
      - alert: ForklineStepsQueue
        expr: histogram_quantile(0.99, sum by (le) (rate(forkline_step_queue_seconds_bucket[5m]))) > 10
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Confirmed calls wait for their tool."
          action: "Find the tool in the statistics. It is at its limit, or is failing and being retried."
      - alert: ForklineWorkflowsFailing
        expr: |
          sum by (namespace, runbook) (
            (forkline_runbook_failed_total > 0
              unless (forkline_runbook_failed_total offset 15m unless on (job, instance) instance:forkline:restarted15m)
              unless on (job, instance) instance:forkline:unseen15m)
            or increase(forkline_runbook_failed_total[15m])
          ) > 0.25 * sum by (namespace, runbook) (
            (forkline_runbook_completed_total > 0
              unless (forkline_runbook_completed_total offset 15m unless on (job, instance) instance:forkline:restarted15m)
              unless on (job, instance) instance:forkline:unseen15m)
            or increase(forkline_runbook_completed_total[15m])
          )
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "More than a fifth of the workflows of {{ $labels.runbook }} fail."
          action: "Read one with `forkline get`. Once the cause is fixed, resume them."
      - alert: ForklineAlertsRefused
        expr: |
          sum(
            (forkline_http_requests_total{route=~".*/alertmanager", code=~"4.."} > 0
              unless (forkline_http_requests_total offset 15m unless on (job, instance) instance:forkline:restarted15m)
              unless on (job, instance) instance:forkline:unseen15m)
            or increase(forkline_http_requests_total{route=~".*/alertmanager", code=~"4.."}[15m])
          ) > 0
        labels: {severity: page}
        annotations:
          summary: "Alerts fail to start their runbook."
          action: "Alertmanager's log has the reason. Fix its token, the alert route or the runbook's inputs."
      - alert: ForklineWritesHeld
        expr: max(forkline_holds) > 0
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: "Writes have been held for an hour."
          action: "`GET /v1/cluster/controls` says who holds them, and why. Release them when it is safe."
      - alert: ForklineGuardOff
        expr: max(forkline_guessing_unlimited) == 1
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "Guessing is unlimited, and can swamp the tools."
          action: "Find the setting in `GET /v1/cluster/controls`, and delete it."
