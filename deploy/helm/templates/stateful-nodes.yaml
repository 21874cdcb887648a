{{- /* Each controller, source and sink has its own zone, key and volume, and so its own set. */}}
{{- $nodeCount := 0 }}
{{- range (include "ecstream.nodes" . | fromYaml).nodes }}
{{- /* A claim that no pod uses may stay unbound, and 'helm --wait' would wait for it. */}}
{{- if or (eq .role "controller") (and (ne .role "processor") (ne $.Values.mode "format")) }}
{{- $nodeCount = add1 $nodeCount }}
{{- $values := get $.Values .role }}
{{- $name := printf "%s-%s" $.Release.Name .id }}
{{- $pod := dict "root" $ "component" .id "values" $values "zone" .zone "dataClaim" $name }}
---
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  name: {{ $name }}
  labels: {{- include "ecstream.labels" $pod | nindent 4 }}
  annotations: {helm.sh/resource-policy: keep}
spec:
  accessModes: [ReadWriteOnce]
  {{- with $values.storage.className }}
  storageClassName: {{ . }}
  {{- end }}
  resources:
    requests: {storage: {{ $values.storage.size }}}
{{- if eq $.Values.mode "run" }}
---
{{ include "ecstream.statefulSet" (merge $pod (dict "replicas" 1 "nodeId" .id "identities" (list .id) "budget" "stateful")) }}
{{- else }}
{{- $_ := set $pod "values" (set (deepCopy $values) "resources" $.Values.admin.resources) }}
{{- $args := list "cluster" "format" }}
{{- if eq $.Values.mode "restore" }}
{{- $_ := set $pod "backupClaim" (required "mode=restore needs backup.claimName" $.Values.backup.claimName) }}
{{- $file := required "mode=restore needs backup.restoreFileName" $.Values.backup.restoreFileName }}
{{- $args = list "cluster" "restore" (printf "/backups/%s" $file) }}
{{- end }}
---
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ $name }}-{{ $.Values.mode }}
  labels: {{- include "ecstream.labels" $pod | nindent 4 }}
spec:
  backoffLimit: 0
  template:
    spec:
      restartPolicy: Never
      {{- include "ecstream.pod" $pod | nindent 6 }}
      containers:
        - {{- include "ecstream.container" $pod | nindent 10 }}
          args: {{ concat $args (list "/etc/ecstream" "--host" .host) | toJson }}
{{- end }}
{{- end }}
{{- end }}
{{- if eq .Values.mode "run" }}
---
{{ include "ecstream.disruptionBudget" (dict "root" . "budget" "stateful" "minAvailable" (sub $nodeCount 1)) }}
{{- end }}
