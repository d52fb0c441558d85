{{- if .Values.issuer }}
{{- $name := include "forkline.name" . }}
{{- range $role := list "coordinator" "worker" }}
---
apiVersion: cert-manager.io/v1
kind: Certificate
metadata:
  name: {{ $name }}-{{ $role }}
  namespace: {{ quote $.Release.Namespace }}
  labels:
    {{- include "forkline.labels" (list $ $role) | nindent 4 }}
spec:
  secretName: {{ include "forkline.secret" (list $ (print $role "Tls")) | quote }}
  issuerRef:
    {{- toYaml $.Values.issuer | nindent 4 }}
  commonName: {{ $name }}-{{ $role }}
  privateKey: {algorithm: ECDSA, rotationPolicy: Always}
  {{- if eq $role "coordinator" }}
  usages: [digital signature, client auth, server auth]
  dnsNames:
    - "*.{{ include "forkline.peers" $ }}"
    - {{ $name }}.{{ $.Release.Namespace }}.svc
    - {{ $name }}.{{ $.Release.Namespace }}.svc.{{ $.Values.clusterDomain }}
    - localhost # For kubectl port-forward.
  {{- else }}
  # So that no worker can pass for a coordinator.
  usages: [digital signature, client auth]
  {{- end }}
{{- end }}
{{- end }}
