# yaml-language-server: $schema=../../schema/forkline.schema.json
# The certificate's user needs get on jobs and pods/log, and list on pods.
kind: tool
name: job
description: Reads a Job. Takes namespace and name. Gives {succeeded, failed, reason}, or null if it is gone.
effect: read
# Alerts about one Job may use one call, if it was sent after each of them arrived.
share_for: fresh
url: https://kubernetes.example:6443
method: GET
path: /apis/batch/v1/namespaces/${{ args.namespace }}/jobs/${{ args.name }}
tls: {ca: KUBE_CA, cert: KUBE_CERT, key: KUBE_KEY}
# Kubernetes's own 404 names the object. Any other comes from a gateway, or from a wrong url.
outcome: "status == 404 && body.details.name == args.name ? 'applied' : null"
output: >
  status == 404 ? null
  : cel.bind(holding, body.status.?conditions.orValue([]).filter(c, c.status == 'True'), {
      'succeeded': holding.exists(c, c.type == 'Complete'),
      'failed': holding.exists(c, c.type == 'Failed'),
      'reason': holding.filter(c, c.type == 'Failed')[?0].?reason.orValue('no reason given')
    })
retry_for: 2m
---
kind: tool
name: job-pods
description: >
  Lists a Job's failed pods, newest first. Takes namespace and name. Gives [{name, container}], with
  the container that failed first, or else the first.
effect: read
url: https://kubernetes.example:6443
method: GET
path: /api/v1/namespaces/${{ args.namespace }}/pods
query:
  labelSelector: job-name=${{ args.name }}
  fieldSelector: status.phase=Failed
tls: {ca: KUBE_CA, cert: KUBE_CERT, key: KUBE_KEY}
# The kubelet stops the other containers once one has failed, often within the same second. So one
# that a signal stopped comes last among equals, and the exit of a sidecar (restartPolicy: Always) never counts.
output: >
  body.items.sortBy(pod, string(pod.metadata.creationTimestamp)).reverse().map(pod, {
    'name': pod.metadata.name,
    ?'container': ((pod.?status.?initContainerStatuses.orValue([]) + pod.?status.?containerStatuses.orValue([]))
      .filter(c, int(c.?state.?terminated.?exitCode.orValue(0)) != 0 && c.state.terminated.?reason != 'ContainerStatusUnknown'
        && !pod.?spec.?initContainers.orValue([]).exists(init, init.name == c.name && init.?restartPolicy == 'Always'))
      .sortBy(c, string(cel.bind(end, c.state.terminated, json.encode(end.?finishedAt.orValue(null))
        + (int(end.exitCode) in [137, 143] && end.?reason != 'OOMKilled' ? ' stopped' : ' failed'))))
      + pod.?spec.?containers.orValue([]))[?0].?name
  })
# The pods that failed last time are no hint of those that have failed now.
never_guess: {output: true}
---
kind: tool
name: pod-errors
description: >
  Reads the end of a pod's log, which has one JSON object on each line. Takes namespace, name and,
  if it has several, container. Gives the message of each error, or else the last line.
effect: read
url: https://kubernetes.example:6443
method: GET
path: /api/v1/namespaces/${{ args.namespace }}/pods/${{ args.name }}/log
query: {tailLines: 200, container: "${{ args.?container }}"}
tls: {ca: KUBE_CA, cert: KUBE_CERT, key: KUBE_KEY}
replies: text
# The kubelet reports a log that it has lost with a 200.
outcome: >
  status == 200 && body.matches('^(unable to retrieve container logs|failed to (open log file|try resolving symlinks))') ? 'failed' : null
# Loggers name a level in many ways, and some number it. A crash may add lines that are not JSON, and
# a kill may cut one off, which is then given as it is.
output: >
  cel.bind(lines, body.split('\n').map(line, line.trim()).filter(line, line != ''),
    cel.bind(errors, lines.filter(line, line.matches(
        r'(?i)^\{.*"(log[._]?)?(level|levelname|lvl|severity|severity_?text)" *: *("(err|fatal|d?panic|crit|alert|emerg|severe)|[56]0\b)')),
      size(errors) == 0 ? [?lines.last()]
      : errors.map(line, line.endsWith('}') && size(line.split('{')) == size(line.split('}'))
        ? cel.bind(entry, json.decode(line), entry.?msg.or(entry.?message).orValue(line)) : line)))
