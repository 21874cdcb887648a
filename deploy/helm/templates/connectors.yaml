{{- if eq .Values.mode "run" }}
{{- range $name, $connector := .Values.connectors }}
{{- $values := mergeOverwrite (deepCopy $.Values.connectorDefaults) $connector }}
{{- $component := printf "kafka-%s" $name }}
{{- $pod := dict "root" $ "component" $component "values" $values "identities" (list "client") "kafkaSecret" $values.kafkaSecret }}
{{- $_ := set $pod "image" (required "set connectorDefaults.image to the image of the nodes' last finalized release" $values.image) }}
{{- $args := required (printf "connectors.%s needs args" $name) $values.args | toStrings }}
{{- $args = concat (list "kafka") $args (list "--config" "/etc/ecstream" "--http-address" "0.0.0.0:7402") }}
{{- if $values.kafkaSecret }}
{{- $args = concat $args (list "--kafka-config" "/etc/kafka/client.properties") }}
{{- end }}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ $.Release.Name }}-{{ $component }}
  labels: {{- include "ecstream.labels" $pod | nindent 4 }}
spec:
  replicas: {{ $values.replicas }}
  {{- if eq (first $values.args) "join" }}
  # Two releases of the join must not share its state.
  strategy: {type: Recreate}
  {{- else }}
  # At most 8 processes share the work, so an update adds none.
  strategy:
    rollingUpdate: {maxSurge: 0, maxUnavailable: 1}
  {{- end }}
  selector:
    matchLabels: {{- include "ecstream.labels" $pod | nindent 6 }}
  template:
    metadata:
      labels:
        {{- include "ecstream.labels" $pod | nindent 8 }}
        ecstream.io/budget: {{ $component }}
    spec:
      {{- include "ecstream.pod" $pod | nindent 6 }}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {{- include "ecstream.labels" $pod | nindent 14 }}
      containers:
        - {{- include "ecstream.container" $pod | nindent 10 }}
          args: {{ toJson $args }}
          ports: [{name: metrics, containerPort: 7402}]
          # No liveness probe: a connector exits on a failure.
          readinessProbe:
            httpGet: {path: /health, port: 7402}
            timeoutSeconds: 3
---
{{ include "ecstream.disruptionBudget" (dict "root" $ "budget" $component "minAvailable" (sub $values.replicas 1 | max 0)) }}
{{- end }}
{{- end }}
