# yaml-language-server: $schema=../../schema/forkline.schema.json
# The certificate's user must be allowed to list and delete pods, and to get pods/log.
kind: tool
name: failed-pods
description: >
  Lists a namespace's pods that have failed and have an owner to replace them, which a Job is not.
  Takes namespace. Gives [{name, uid, container}], with the container that failed first, or else the first.
# A list that is about to be acted on should not be an early one.
effect: live-read
url: https://kubernetes.example:6443
method: GET
path: /api/v1/namespaces/${{ args.namespace }}/pods
query: {limit: 500, continue: "${{ args.?cursor }}"}
tls: {ca: KUBE_CA, cert: KUBE_CERT, key: KUBE_KEY}
pages:
  max: 20
  next: {cursor: "${{ body.metadata.?continue }}"}
# The kubelet stops the other containers once one has failed, often within the same second. So one
# that a signal stopped comes last among equals, and the exit of a sidecar (restartPolicy: Always) never counts.
output: >
  body.items
    .filter(pod, pod.status.phase == 'Failed' && pod.metadata.?ownerReferences.orValue([])
      .exists(owner, owner.kind in ['ReplicaSet', 'StatefulSet', 'DaemonSet', 'ReplicationController']))
    .map(pod, {
      'name': pod.metadata.name,
      'uid': pod.metadata.uid,
      ?'container': ((pod.?status.?initContainerStatuses.orValue([]) + pod.?status.?containerStatuses.orValue([]))
        .filter(c, int(c.?state.?terminated.?exitCode.orValue(0)) != 0 && c.state.terminated.?reason != 'ContainerStatusUnknown'
          && !pod.?spec.?initContainers.orValue([]).exists(init, init.name == c.name && init.?restartPolicy == 'Always'))
        .sortBy(c, string(cel.bind(end, c.state.terminated, json.encode(end.?finishedAt.orValue(null))
          + (int(end.exitCode) in [137, 143] && end.?reason != 'OOMKilled' ? ' stopped' : ' failed'))))
        + pod.?spec.?containers.orValue([]))[?0].?name
    })
# The pods that failed last time are no hint of those that have failed now.
never_guess: {output: true}
retry_for: 2m
---
kind: tool
name: last-log-line
description: Reads the last line that a pod logged. Takes namespace, name and, if it has several, container. Gives {name, line}.
effect: read
url: https://kubernetes.example:6443
method: GET
path: /api/v1/namespaces/${{ args.namespace }}/pods/${{ args.name }}/log
query: {tailLines: 1, container: "${{ args.?container }}"}
tls: {ca: KUBE_CA, cert: KUBE_CERT, key: KUBE_KEY}
# A line that happens to be JSON is still a line.
replies: text
# A pod that is gone, or whose container never started, has no log. Any other 400 is a refusal, and a
# 404 that does not name the pod comes from a gateway, or from a wrong url.
# The kubelet reports a log that it has lost with a 200.
outcome: >
  (status == 404 && json.decode(body).details.name == args.name)
    || (status == 400 && body.matches('is waiting to start|is terminated|is not available|does not have a host'))
  ? 'applied'
  : status == 200 && body.matches('^(unable to retrieve container logs|failed to (open log file|try resolving symlinks))') ? 'failed' : null
output: {name: "${{ args.name }}", line: "${{ status == 200 ? body.trim() : '' }}"}
max_concurrency: 10
---
kind: tool
name: delete-pod
description: Deletes a pod, unless it has been replaced by another of its name. Takes namespace, name and uid. Gives {deleted}.
effect: write
url: https://kubernetes.example:6443
method: DELETE
path: /api/v1/namespaces/${{ args.namespace }}/pods/${{ args.name }}
body: {preconditions: {uid: "${{ args.uid }}"}}
tls: {ca: KUBE_CA, cert: KUBE_CERT, key: KUBE_KEY}
# With a 404 or 409 that names it, the pod that was meant is gone, which is all that was wanted.
# A reply with no Kubernetes object in it may be a gateway's own.
outcome: >
  status < 300 ? (has(body.metadata) ? 'applied' : 'unknown')
  : (status == 404 || status == 409 && body.message.contains('UID')) && body.details.name == args.name ? 'applied'
  : null
output: {deleted: "${{ status < 300 }}"}
retry_for: 2m
