{{- if not (has .Values.mode (list "run" "format" "restore")) }}
{{- fail (printf "mode is %v; expected run, format or restore" .Values.mode) }}
{{- end }}
{{- $labels := values .Values.zones | compact }}
{{- if ne (len $labels) (uniq $labels | len) }}
{{- fail "two entries of zones have the same value, so the loss of that zone could lose events" }}
{{- end }}
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}
data:
  cluster.yaml: |
    {{- include "ecstream.clusterFile" . | nindent 4 }}
  prometheus-targets.yaml: |
    {{- include "ecstream.targets" . | trim | nindent 4 }}
---
# Gives each pod its host name. The nodes must resolve each other before they are ready.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector:
    app.kubernetes.io/name: ecstream
    app.kubernetes.io/instance: {{ .Release.Name }}
