{{/* The fields that both roles have. */}}
{{- define "forkline.config" -}}
id: ${env:POD_NAME}
{{- with .Values.region }}
region: {{ quote . }}
{{- end }}
zone: {{ .Values.zone | default "${env:POD_ZONE}" | quote }}
coordinators:
{{- range until (int .Values.coordinators.count) }}
  - {{ include "forkline.name" $ }}-{{ . }}.{{ include "forkline.peers" $ }}:7401
{{- end }}
{{- range .Values.otherCoordinators }}
  - {{ quote . }}
{{- end }}
tls: {ca: /etc/forkline/tls/ca.crt, cert: /etc/forkline/tls/tls.crt, key: /etc/forkline/tls/tls.key}
{{- end -}}

{{/* Takes the chart's own fields as text, and the user's. */}}
{{- define "forkline.withMore" -}}
{{- range keys (last .) -}}
{{- if hasKey (fromYaml (first $)) . -}}
{{- fail (printf "The chart sets %q itself. Take it out of \"config\"." .) -}}
{{- end -}}
{{- end -}}
{{ first . }}
{{- with last . }}
{{ toYaml . }}
{{- end }}
{{- end -}}

{{- define "forkline.coordinatorFields" -}}
role: coordinator
{{ include "forkline.config" . }}
witness: {{ .Values.coordinators.witness }}
data: /var/lib/forkline/data
api: 0.0.0.0:7400
listen: 0.0.0.0:7401
replication: 0.0.0.0:7402
advertise: ${env:POD_NAME}.{{ include "forkline.peers" . }}:7401
token_file: /etc/forkline/token/token
worker_token_file: /etc/forkline/worker-token/token
{{- with .Values.publicUrl }}
public_url: {{ toJson . }}
{{- end }}
{{- with .Values.oidc }}
oidc: {{ toJson . }}
{{- end }}
{{- end -}}

{{- define "forkline.workerFields" -}}
role: worker
{{ include "forkline.config" . }}
token_file: /etc/forkline/worker-token/token
health: 0.0.0.0:7410
locks: /run/forkline
{{- if .Values.workers.toolSecrets }}
secrets: /etc/forkline/secrets
{{- end }}
{{- end -}}

{{- define "forkline.coordinatorConfig" -}}
{{- $replicas := .Values.coordinators.config.replicas | default 3 | int -}}
{{- if lt (add .Values.coordinators.count (len .Values.otherCoordinators)) $replicas -}}
{{- fail (printf "Each shard has %d replicas, so run that many coordinators. For one alone, set coordinators.config.replicas to 1." $replicas) -}}
{{- end -}}
{{ include "forkline.withMore" (list (include "forkline.coordinatorFields" .) .Values.coordinators.config) }}
{{- end -}}

{{- define "forkline.workerConfig" -}}
{{ include "forkline.withMore" (list (include "forkline.workerFields" .) .Values.workers.config) }}
{{- end -}}
