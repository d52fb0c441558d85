{{/* What both roles' pods share. Each takes the root and a role. */}}

{{- define "forkline.podMetadata" -}}
{{- $root := first . -}}
{{- $role := last . -}}
labels:
  {{- include "forkline.labels" . | nindent 2 }}
annotations:
  # A node reads its config only at its start.
  checksum/config: {{ include (print "forkline." $role "Config") $root | sha256sum | quote }}
  {{- with (get $root.Values (print $role "s")).podAnnotations }}
  {{- toYaml . | nindent 2 }}
  {{- end }}
{{- end -}}

{{- define "forkline.podSpec" -}}
{{- $root := first . -}}
{{- $own := get $root.Values (print (last .) "s") -}}
automountServiceAccountToken: false
# They would set variables that start with FORKLINE_.
enableServiceLinks: false
securityContext:
  runAsNonRoot: true
  runAsUser: 10001
  runAsGroup: 10001
  fsGroup: 10001
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
{{- with $root.Values.image.pullSecrets }}
imagePullSecrets:
  {{- range . }}
  - name: {{ quote . }}
  {{- end }}
{{- end }}
{{- range list "nodeSelector" "tolerations" "priorityClassName" "serviceAccountName" }}
{{- if get $own . }}
{{ pick $own . | toYaml }}
{{- end }}
{{- end }}
{{- end -}}

{{/* It ends within "env". */}}
{{- define "forkline.container" -}}
{{- $root := first . -}}
{{- $own := get $root.Values (print (last .) "s") -}}
name: {{ last . }}
image: {{ print $root.Values.image.repository ":" ($root.Values.image.tag | default $root.Chart.AppVersion) | quote }}
imagePullPolicy: {{ $root.Values.image.pullPolicy }}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
resources:
  {{- toYaml $own.resources | nindent 2 }}
env:
  - name: POD_NAME
    valueFrom: {fieldRef: {fieldPath: metadata.name}}
  - name: POD_ZONE
    valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
  - name: POD_CORES
    valueFrom: {resourceFieldRef: {resource: requests.cpu, divisor: "1"}}
  - name: FORKLINE_JAVA_OPTS
    value: {{ print "-XX:ActiveProcessorCount=$(POD_CORES) " $own.javaOptions | trim | quote }}
  {{- with $own.env }}
  {{- toYaml . | nindent 2 }}
  {{- end }}
{{- end -}}

{{/* No mount has a subPath, under which a renewed secret would never arrive. */}}
{{- define "forkline.mounts" -}}
- {name: config, mountPath: /etc/forkline/config, readOnly: true}
- {name: tls, mountPath: /etc/forkline/tls, readOnly: true}
- {name: worker-token, mountPath: /etc/forkline/worker-token, readOnly: true}
- {name: tmp, mountPath: /tmp}
{{- end -}}

{{- define "forkline.volumes" -}}
{{- $root := first . -}}
- name: config
  configMap: {name: {{ include "forkline.name" $root }}-{{ last . }}}
- name: tls
  secret: {secretName: {{ include "forkline.secret" (list $root (print (last .) "Tls")) | quote }}, defaultMode: 288}
- name: worker-token
  secret: {secretName: {{ include "forkline.secret" (list $root "workerToken") | quote }}, defaultMode: 288}
- name: tmp
  emptyDir: {}
{{- end -}}

{{/*
Takes a port's name and a scheme. /healthz asks only whether the process runs, so a node that waits for its peers,
for `init` or for consent is not restarted. One that hangs ends itself after 30 s, before the probe would.
*/}}
{{- define "forkline.probes" -}}
startupProbe:
  httpGet: {path: /healthz, port: {{ first . }}, scheme: {{ last . }}}
  periodSeconds: 2
  timeoutSeconds: 2
  failureThreshold: 300
livenessProbe:
  httpGet: {path: /healthz, port: {{ first . }}, scheme: {{ last . }}}
  periodSeconds: 10
  timeoutSeconds: 5
  failureThreshold: 6
readinessProbe:
  httpGet: {path: /readyz, port: {{ first . }}, scheme: {{ last . }}}
  periodSeconds: 2
  timeoutSeconds: 2
  failureThreshold: 2
{{- end -}}
