# yaml-language-server: $schema=../../schema/forkline.schema.json
# The certificate's user needs the rights in ../kubernetes-role.yaml.
kind: tool
name: deployment
description: Reads a Deployment. Takes namespace and name. Gives {replicas, ready}.
# A count that is about to be acted on should not be an early one.
effect: live-read
url: https://kubernetes.example:6443
method: GET
path: /apis/apps/v1/namespaces/${{ args.namespace }}/deployments/${{ args.name }}
tls: {ca: KUBE_CA, cert: KUBE_CERT, key: KUBE_KEY}
output:
  replicas: ${{ body.spec.replicas }}
  ready: ${{ body.status.?readyReplicas.orValue(0) }}
retry_for: 2m
---
kind: tool
name: scale-deployment
description: >
  Changes a Deployment's replicas, if it still has the count in from. Otherwise it fails with a
  422. Takes namespace, name, from and replicas.
effect: write
url: https://kubernetes.example:6443
method: PATCH
path: /apis/apps/v1/namespaces/${{ args.namespace }}/deployments/${{ args.name }}/scale
# Kubernetes keeps this name for as long as the count is this write's.
query: {fieldManager: "forkline-${{ idempotency_key }}"}
tls: {ca: KUBE_CA, cert: KUBE_CERT, key: KUBE_KEY}
headers: {Content-Type: application/json-patch+json}
# A resourceVersion would be too strict a test: it changes with every pod's status.
# Kubernetes leaves a zero out, here and in its reply.
body:
  - {op: test, path: /spec/replicas, value: "${{ int(args.from) == 0 ? null : args.from }}"}
  - {op: add, path: /spec/replicas, value: "${{ args.replicas }}"}
# Only the changed object counts. A gateway may answer 200 by itself.
outcome: "status >= 300 ? null : has(body.spec) ? 'applied' : 'unknown'"
output: {replicas: "${{ body.spec.?replicas.orValue(0) }}"}
# No deduplicates. A resend would fail its test, which would not say whether the first
# attempt or somebody else changed the Deployment.
not_applied: [429]
retry_for: 2m
settle:
  tool: deployment-managers
  args: {namespace: "${{ args.namespace }}", name: "${{ args.name }}"}
  applied: "'forkline-' + idempotency_key in found"
  output: {replicas: "${{ args.replicas }}"}
---
kind: tool
name: deployment-managers
description: The names of those who last set a Deployment's fields. Takes namespace and name.
effect: live-read
url: https://kubernetes.example:6443
method: GET
path: /apis/apps/v1/namespaces/${{ args.namespace }}/deployments/${{ args.name }}
tls: {ca: KUBE_CA, cert: KUBE_CERT, key: KUBE_KEY}
output: body.metadata.managedFields.map(entry, entry.?manager.orValue(''))
