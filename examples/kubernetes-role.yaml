# All that tools/kubernetes.yaml needs, and some kinds for tools/kubernetes-objects.yaml,
# for a client certificate whose common name is forkline.
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata: {name: forkline, namespace: shop}
rules:
  - {apiGroups: [apps], resources: [deployments, replicasets], verbs: [get, list]}
  - {apiGroups: [apps], resources: [deployments/scale], verbs: [patch]}
  - {apiGroups: [""], resources: [pods, events], verbs: [get, list]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata: {name: forkline, namespace: shop}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: Role, name: forkline}
subjects:
  - {apiGroup: rbac.authorization.k8s.io, kind: User, name: forkline}
