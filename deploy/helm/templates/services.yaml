{{- $name := include "forkline.name" . }}
{{- $role := list . "coordinator" }}
# For clients.
apiVersion: v1
kind: Service
metadata:
  name: {{ $name }}
  namespace: {{ quote .Release.Namespace }}
  labels:
    {{- include "forkline.labels" $role | nindent 4 }}
spec:
  selector:
    {{- include "forkline.selector" $role | nindent 4 }}
  ports:
    - {name: api, port: 7400, targetPort: api, appProtocol: https}
---
# Gives each coordinator a name, which it needs before it can become ready.
apiVersion: v1
kind: Service
metadata:
  name: {{ $name }}-peers
  namespace: {{ quote .Release.Namespace }}
  labels:
    {{- include "forkline.labels" $role | nindent 4 }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector:
    {{- include "forkline.selector" $role | nindent 4 }}
  ports:
    - {name: api, port: 7400, targetPort: api}
    - {name: links, port: 7401, targetPort: links}
    - {name: replication, port: 7402, targetPort: replication}
