# yaml-language-server: $schema=../../schema/forkline.schema.json
# Get and list any object that ../kubernetes-role.yaml allows. Grant no Secrets: outputs are kept in a workflow's history.
# A kind is spelled as in a URL, such as pods. Each tool is uncached, since a client certificate takes its call
# straight to the API server. Remove that line if a proxy ends TLS for it.
kind: tool
name: kube-get
description: Gets an object of the core group, such as a pod. Takes namespace, kind and name.
effect: read
uncached: true
url: https://kubernetes.example:6443
method: GET
path: /api/v1/namespaces/${{ args.namespace }}/${{ args.kind }}/${{ args.name }}
tls: {ca: KUBE_CA, cert: KUBE_CERT, key: KUBE_KEY}
retry_for: 2m
---
kind: tool
name: kube-list
description: >
  Lists objects of the core group, such as events. Takes namespace and kind, and optionally the
  selectors labels and fields. Gives the list of objects.
effect: read
uncached: true
url: https://kubernetes.example:6443
method: GET
path: /api/v1/namespaces/${{ args.namespace }}/${{ args.kind }}
query:
  labelSelector: ${{ args.?labels }}
  fieldSelector: ${{ args.?fields }}
  limit: 500
  continue: ${{ args.?cursor }}
tls: {ca: KUBE_CA, cert: KUBE_CERT, key: KUBE_KEY}
pages:
  max: 20
  next: {cursor: "${{ body.metadata.?continue }}"}
output: body.items
retry_for: 2m
---
kind: tool
name: kube-group-get
description: As kube-get, in another group, such as apps. It also takes group, and a version if that is not v1.
effect: read
uncached: true
url: https://kubernetes.example:6443
method: GET
path: /apis/${{ args.group }}/${{ args.?version.orValue('v1') }}/namespaces/${{ args.namespace }}/${{ args.kind }}/${{ args.name }}
tls: {ca: KUBE_CA, cert: KUBE_CERT, key: KUBE_KEY}
retry_for: 2m
---
kind: tool
name: kube-group-list
description: As kube-list, in another group. It also takes group, and a version if that is not v1.
effect: read
uncached: true
url: https://kubernetes.example:6443
method: GET
path: /apis/${{ args.group }}/${{ args.?version.orValue('v1') }}/namespaces/${{ args.namespace }}/${{ args.kind }}
query:
  labelSelector: ${{ args.?labels }}
  fieldSelector: ${{ args.?fields }}
  limit: 500
  continue: ${{ args.?cursor }}
tls: {ca: KUBE_CA, cert: KUBE_CERT, key: KUBE_KEY}
pages:
  max: 20
  next: {cursor: "${{ body.metadata.?continue }}"}
output: body.items
retry_for: 2m
---
kind: tool
name: kube-cluster-get
description: Gets an object of the core group that has no namespace, such as a node. Takes kind and name.
effect: read
uncached: true
url: https://kubernetes.example:6443
method: GET
path: /api/v1/${{ args.kind }}/${{ args.name }}
tls: {ca: KUBE_CA, cert: KUBE_CERT, key: KUBE_KEY}
retry_for: 2m
