# yaml-language-server: $schema=../../schema/forkline.schema.json
kind: runbook
name: job-failed
description: >
  For the KubeJobFailed alert, after the kube-prometheus runbook of that name. Tells a channel why
  a Job failed, with the last error from each of its newest pods.
inputs:
  namespace: string
  # In the alert, the label job names the exporter. So it counts only where no job_name is given.
  job_name: {type: string, default: null}
  job: {type: string, default: null}
  channel: {type: string, default: "#batch"}
deadline: 1h30m
# While its alert is pending, the Job has already failed.
prepare: true

x-job: &job
  namespace: ${{ input.namespace }}
  name: ${{ input.?job_name.orValue(input.job) }}

steps:
  - id: job
    tool: job
    args: *job

  - id: cleared
    description: Somebody has already deleted the Job, or run it again.
    if: steps.job == null || !steps.job.failed
    end: completed
    output: {posted: false}

  - id: pods
    tool: job-pods
    args: *job
    timeout: 10s
    on_error: continue

  - id: logs
    description: An evicted pod has no log, which must not hide the logs of the others.
    tool: pod-errors
    for_each: "steps.pods == null ? [] : steps.pods.slice(0, math.least(size(steps.pods), 5))"
    args: {namespace: "${{ input.namespace }}", name: "${{ item.name }}", container: "${{ item.?container }}"}
    timeout: 10s
    on_item_error: continue

  - id: report
    tool: slack
    args:
      channel: ${{ input.channel }}
      text: >
        ${{ (['Job ' + input.namespace + '/' + input.?job_name.orValue(input.job) + ' failed: ' + steps.job.reason]
          + steps.logs.map(pod, pod.item.name + ': ' + (pod.status == 'failed'
            ? 'no log (' + pod.error + ')'
            : string(pod.output.last().orValue('its log is empty'))))).join('\n') }}

output: {posted: true}

on_failure:
  tool: slack
  args:
    channel: ${{ input.channel }}
    text: "A Job in ${{ input.namespace }} has failed, and ${{ workflow.id }} could not say why: ${{ failure.reason }}"
