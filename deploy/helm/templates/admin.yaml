{{- if eq .Values.mode "run" }}
{{- $pod := dict "root" . "component" "admin" "values" .Values.admin "identities" (list "admin") "backupClaim" .Values.backup.claimName }}
# For commands: kubectl exec deployment/RELEASE-admin -- ecstream cluster status /etc/ecstream
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ .Release.Name }}-admin
  labels: {{- include "ecstream.labels" $pod | nindent 4 }}
spec:
  selector:
    matchLabels: {{- include "ecstream.labels" $pod | nindent 6 }}
  template:
    metadata:
      labels: {{- include "ecstream.labels" $pod | nindent 8 }}
    spec:
      {{- include "ecstream.pod" $pod | nindent 6 }}
      containers:
        - {{- include "ecstream.container" $pod | nindent 10 }}
          command: [tini, --, sleep, infinity]
{{- if .Values.backup.claimName }}
{{- $_ := set $pod "component" "backup" }}
---
apiVersion: batch/v1
kind: CronJob
metadata:
  name: {{ .Release.Name }}-backup
  labels: {{- include "ecstream.labels" $pod | nindent 4 }}
spec:
  schedule: {{ quote .Values.backup.schedule }}
  # With Forbid, one pod that never starts or never terminates would skip every later run.
  concurrencyPolicy: Allow
  jobTemplate:
    spec:
      # A pending pod does not count toward backoffLimit.
      activeDeadlineSeconds: {{ .Values.backup.timeoutSeconds | int }}
      backoffLimit: 2
      template:
        spec:
          restartPolicy: Never
          {{- include "ecstream.pod" $pod | nindent 10 }}
          containers:
            - {{- include "ecstream.container" $pod | nindent 14 }}
              command: [tini, --, bash, -c, 'exec ecstream cluster backup /etc/ecstream "/backups/`date --utc "+$FILE_NAME"`"']
              env: [{name: FILE_NAME, value: {{ quote .Values.backup.fileName }}}]
{{- end }}
{{- end }}
