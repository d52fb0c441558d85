# yaml-language-server: $schema=../../schema/forkline.schema.json
# The certificate's user needs the rights in ../kubernetes-role.yaml.
kind: tool
name: deployment
description: Reads a Deployment. Takes namespace and name. Gives {replicas, ready, version}.
# A count that is about to be acted on should not be an early one.
effect: live-read
url: https://kubernetes.example:6443
method: GET
path: /apis/apps/v1/namespaces/${{ args.namespace }}/deployments/${{ args.name }}
tls: {ca: KUBE_CA, cert: KUBE_CERT, key: KUBE_KEY}
output:
  replicas: ${{ body.spec.replicas }}
  ready: ${{ body.status.?readyReplicas.orValue(0) }}
  version: ${{ body.metadata.resourceVersion }}
never_guess: {output: [version]}
retry_for: 2m
---
kind: tool
name: scale-deployment
description: >
  Sets a Deployment's replicas, unless it has changed since version was read: then it fails with
  a 409. Takes namespace, name, replicas and version.
effect: write
url: https://kubernetes.example:6443
method: PUT
path: /apis/apps/v1/namespaces/${{ args.namespace }}/deployments/${{ args.name }}/scale
query: {fieldManager: forkline}
tls: {ca: KUBE_CA, cert: KUBE_CERT, key: KUBE_KEY}
body:
  apiVersion: autoscaling/v1
  kind: Scale
  metadata:
    namespace: ${{ args.namespace }}
    name: ${{ args.name }}
    resourceVersion: ${{ args.version }}
  spec: {replicas: "${{ args.replicas }}"}
# Kubernetes leaves a zero out.
output: {replicas: "${{ body.spec.?replicas.orValue(0) }}"}
# No deduplicates. A resend could not apply twice, but its 409 would not say whether the first
# attempt or somebody else changed the Deployment.
not_applied: [429]
retry_for: 2m
