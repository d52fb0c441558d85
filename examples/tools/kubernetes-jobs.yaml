# yaml-language-server: $schema=../../schema/forkline.schema.json
# The certificate's user needs get on jobs and pods/log, and list on pods.
kind: tool
name: job
description: Reads a Job. Takes namespace and name. Gives {succeeded, failed, reason}, or null if it is gone.
effect: read
url: https://kubernetes.example:6443
method: GET
path: /apis/batch/v1/namespaces/${{ args.namespace }}/jobs/${{ args.name }}
tls: {ca: KUBE_CA, cert: KUBE_CERT, key: KUBE_KEY}
outcome: "status == 404 ? 'applied' : null"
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
description: Lists a Job's failed pods, newest first. Takes namespace and name. Gives their names.
effect: read
url: https://kubernetes.example:6443
method: GET
path: /api/v1/namespaces/${{ args.namespace }}/pods
query:
  labelSelector: job-name=${{ args.name }}
  fieldSelector: status.phase=Failed
tls: {ca: KUBE_CA, cert: KUBE_CERT, key: KUBE_KEY}
output: body.items.sortBy(p, p.metadata.creationTimestamp).reverse().map(p, p.metadata.name)
---
kind: tool
name: pod-errors
description: >
  Reads the end of a pod's log, which has one JSON object on each line. Takes namespace and name.
  Gives the msg of each line whose level is error.
effect: read
url: https://kubernetes.example:6443
method: GET
path: /api/v1/namespaces/${{ args.namespace }}/pods/${{ args.name }}/log
query: {tailLines: 200}
tls: {ca: KUBE_CA, cert: KUBE_CERT, key: KUBE_KEY}
replies: text
# A crash may add lines that are not JSON.
output: >
  json.decodeLines(body.split('\n').filter(line, line.startsWith('{"')).join('\n'))
    .filter(line, line.?level.orValue('') == 'error').map(line, line.msg)
