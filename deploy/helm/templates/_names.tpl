{{- define "forkline.name" -}}
{{- $name := contains "forkline" .Release.Name | ternary .Release.Name (print .Release.Name "-forkline") -}}
{{- if gt (len $name) 39 -}}
{{- fail (printf "%s is over 39 characters, and a pod's name is its node's id. Give the release a shorter name." $name) -}}
{{- end -}}
{{- $name -}}
{{- end -}}

{{/* Each coordinator's pod has a name under this. */}}
{{- define "forkline.peers" -}}
{{ include "forkline.name" . }}-peers.{{ .Release.Namespace }}.svc.{{ .Values.clusterDomain }}
{{- end -}}

{{/* Takes the root and a key of .Values.secrets. */}}
{{- define "forkline.secret" -}}
{{- $root := first . -}}
{{- get $root.Values.secrets (last .) | default (print (include "forkline.name" $root) "-" (kebabcase (last .))) -}}
{{- end -}}

{{/* This and the next take the root and a role. */}}
{{- define "forkline.selector" -}}
app.kubernetes.io/name: forkline
app.kubernetes.io/instance: {{ (first .).Release.Name | quote }}
app.kubernetes.io/component: {{ last . }}
{{- end -}}

{{- define "forkline.labels" -}}
{{ include "forkline.selector" . }}
app.kubernetes.io/version: {{ (first .).Chart.AppVersion | quote }}
app.kubernetes.io/managed-by: {{ (first .).Release.Service }}
{{- end -}}
