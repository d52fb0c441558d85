{{- $name := include "forkline.name" . }}
{{- $role := list . "coordinator" }}
{{- $own := .Values.coordinators }}
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ $name }}-coordinator
  namespace: {{ quote .Release.Namespace }}
  labels:
    {{- include "forkline.labels" $role | nindent 4 }}
data:
  node.yaml: |
    {{- include "forkline.coordinatorConfig" . | nindent 4 }}
---
# Nothing here runs `forkline init`, which cannot tell a first install from the loss of every volume.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
  namespace: {{ quote .Release.Namespace }}
  labels:
    {{- include "forkline.labels" $role | nindent 4 }}
spec:
  serviceName: {{ $name }}-peers
  replicas: {{ $own.count }}
  # No coordinator is ready alone. An update still takes one at a time.
  podManagementPolicy: Parallel
  selector:
    matchLabels:
      {{- include "forkline.selector" $role | nindent 6 }}
  template:
    metadata:
      {{- include "forkline.podMetadata" $role | nindent 6 }}
    spec:
      {{- include "forkline.podSpec" $role | nindent 6 }}
      terminationGracePeriodSeconds: {{ ternary 1 $own.terminationGracePeriodSeconds $own.idle }}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: {{ eq $own.spread "required" | ternary "DoNotSchedule" "ScheduleAnyway" }}
          labelSelector:
            matchLabels:
              {{- include "forkline.selector" $role | nindent 14 }}
      {{- $apart := dict "topologyKey" "kubernetes.io/hostname" "labelSelector" (dict "matchLabels" (include "forkline.selector" $role | fromYaml)) }}
      affinity:
        podAntiAffinity:
          {{- if eq $own.spread "required" }}
          requiredDuringSchedulingIgnoredDuringExecution:
            {{- list $apart | toYaml | nindent 12 }}
          {{- else }}
          preferredDuringSchedulingIgnoredDuringExecution:
            {{- list (dict "weight" 100 "podAffinityTerm" $apart) | toYaml | nindent 12 }}
          {{- end }}
      containers:
        - {{ include "forkline.container" $role | indent 10 | trim }}
            # For commands that you run in the pod.
            - name: FORKLINE_ADDRESS
              value: https://$(POD_NAME).{{ include "forkline.peers" . }}:7400
            - name: FORKLINE_CA
              value: /etc/forkline/tls/ca.crt
            {{- with .Values.bucket.region }}
            - {name: AWS_REGION, value: {{ quote . }}}
            {{- end }}
            {{- with .Values.bucket.endpoint }}
            - {name: AWS_ENDPOINT_URL, value: {{ quote . }}}
            {{- end }}
          {{- with .Values.bucket.secret }}
          envFrom:
            - secretRef: {name: {{ quote . }}}
          {{- end }}
          {{- if $own.idle }}
          command: [sleep, infinity]
          {{- else }}
          command: [forkline, node, /etc/forkline/config/node.yaml]
          {{- include "forkline.probes" (list "api" "HTTPS") | nindent 10 }}
          lifecycle:
            # It serves on until the Service has stopped sending it requests.
            preStop: {sleep: {seconds: 5}}
          {{- end }}
          ports:
            - {name: api, containerPort: 7400}
            - {name: links, containerPort: 7401}
            - {name: replication, containerPort: 7402}
          volumeMounts:
            {{- include "forkline.mounts" . | nindent 12 }}
            - {name: token, mountPath: /etc/forkline/token, readOnly: true}
            - {name: data, mountPath: /var/lib/forkline}
      volumes:
        {{- include "forkline.volumes" $role | nindent 8 }}
        - name: token
          secret: {secretName: {{ include "forkline.secret" (list . "token") | quote }}, defaultMode: 288}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $own.storage.className }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources: {requests: {storage: {{ quote $own.storage.size }}}}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $name }}
  namespace: {{ quote .Release.Namespace }}
  labels:
    {{- include "forkline.labels" $role | nindent 4 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels:
      {{- include "forkline.selector" $role | nindent 6 }}
