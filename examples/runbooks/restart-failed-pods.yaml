# yaml-language-server: $schema=../../schema/forkline.schema.json
# The idea comes from the OpenShift remediation workflow among Keep's examples (github.com/keephq/keep).
kind: runbook
name: restart-failed-pods
description: Deletes a namespace's failed pods, so that their owners replace them, and reports what each last logged.
inputs:
  namespace: {type: string, default: shop}
  # More failures than this are an outage, which deleting pods would only hide.
  at_most: {type: integer, default: 20}
deadline: 15m
steps:
  - id: failed
    tool: failed-pods
    args: {namespace: "${{ input.namespace }}"}
  # Before the deletes, which take the logs with them.
  - id: logs
    tool: last-log-line
    if: &few size(steps.failed) > 0 && size(steps.failed) <= input.at_most
    for_each: steps.failed
    args: {namespace: "${{ input.namespace }}", name: "${{ item.name }}", container: "${{ item.?container }}"}
    on_item_error: continue
  - id: restart
    tool: delete-pod
    if: *few
    for_each: steps.failed
    at_once: 5
    args: {namespace: "${{ input.namespace }}", name: "${{ item.name }}", uid: "${{ item.uid }}"}
  - id: report
    tool: slack-webhook
    if: size(steps.failed) > 0
    args:
      text: >-
        ${{ size(steps.failed) }} failed in ${{ input.namespace }}:
        ${{ steps.restart == null ? 'too many to restart.' : 'restarted.' }}${{ steps.logs == null ? ''
        : steps.logs.map(log, '\n' + log.item.name + ': ' + (log.status == 'failed' ? 'its log could not be read'
        : log.output.line.substring(0, math.least(size(log.output.line), 200)))).join('') }}
output:
  failed: ${{ size(steps.failed) }}
  deleted: "${{ steps.restart == null ? 0 : size(steps.restart.filter(pod, pod.deleted)) }}"
