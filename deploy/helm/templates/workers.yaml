{{- $name := print (include "forkline.name" .) "-worker" }}
{{- $role := list . "worker" }}
{{- $own := .Values.workers }}
{{- if and $own.count (not .Values.coordinators.idle) }}
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ $name }}
  namespace: {{ quote .Release.Namespace }}
  labels:
    {{- include "forkline.labels" $role | nindent 4 }}
data:
  node.yaml: |
    {{- include "forkline.workerConfig" . | nindent 4 }}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ $name }}
  namespace: {{ quote .Release.Namespace }}
  labels:
    {{- include "forkline.labels" $role | nindent 4 }}
spec:
  replicas: {{ $own.count }}
  strategy:
    rollingUpdate: {maxUnavailable: 0, maxSurge: 25%}
  selector:
    matchLabels:
      {{- include "forkline.selector" $role | nindent 6 }}
  template:
    metadata:
      {{- include "forkline.podMetadata" $role | nindent 6 }}
    spec:
      {{- include "forkline.podSpec" $role | nindent 6 }}
      terminationGracePeriodSeconds: {{ $own.terminationGracePeriodSeconds }}
      topologySpreadConstraints:
        {{- range list "topology.kubernetes.io/zone" "kubernetes.io/hostname" }}
        - topologyKey: {{ . }}
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          matchLabelKeys: [pod-template-hash]
          labelSelector:
            matchLabels:
              {{- include "forkline.selector" $role | nindent 14 }}
        {{- end }}
      containers:
        - {{ include "forkline.container" $role | indent 10 | trim }}
          command: [forkline, node, /etc/forkline/config/node.yaml]
          {{- include "forkline.probes" (list "health" "HTTP") | nindent 10 }}
          ports:
            - {name: health, containerPort: 7410}
          volumeMounts:
            {{- include "forkline.mounts" . | nindent 12 }}
            - {name: locks, mountPath: /run/forkline}
            {{- range $i, $namespace := keys $own.toolSecrets | sortAlpha }}
            - {name: tools-{{ $i }}, mountPath: /etc/forkline/secrets/{{ $namespace }}, readOnly: true}
            {{- end }}
      volumes:
        {{- include "forkline.volumes" $role | nindent 8 }}
        - name: locks
          emptyDir: {}
        {{- range $i, $namespace := keys $own.toolSecrets | sortAlpha }}
        - name: tools-{{ $i }}
          secret: {secretName: {{ get $own.toolSecrets $namespace | quote }}, defaultMode: 288}
        {{- end }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $name }}
  namespace: {{ quote .Release.Namespace }}
  labels:
    {{- include "forkline.labels" $role | nindent 4 }}
spec:
  maxUnavailable: 25%
  unhealthyPodEvictionPolicy: AlwaysAllow
  selector:
    matchLabels:
      {{- include "forkline.selector" $role | nindent 6 }}
{{- end }}
