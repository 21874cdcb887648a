{{/* The parts that the pods share. Each takes a dictionary, whose `root` is the chart's context. */}}

{{/* Keys: component. The selector of one workload. */}}
{{- define "ecstream.labels" -}}
app.kubernetes.io/name: ecstream
app.kubernetes.io/instance: {{ .root.Release.Name }}
app.kubernetes.io/component: {{ .component }}
{{- end }}

{{/*
Keys: values, those of the role; and the optional identities, whose certificates the pod gets;
zone; dataClaim; backupClaim; kafkaSecret. The fields of a pod's spec, except its containers.
*/}}
{{- define "ecstream.pod" -}}
automountServiceAccountToken: false
enableServiceLinks: false
securityContext:
  runAsNonRoot: true
  fsGroup: 10001
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
imagePullSecrets: {{ toJson .root.Values.imagePullSecrets }}
tolerations: {{ .values.tolerations | default list | toJson }}
{{- $selector := .values.nodeSelector | default dict | deepCopy }}
{{- if .zone }}
{{- $label := get .root.Values.zones .zone | required (printf "set zones.%s to a value of the node label topology.kubernetes.io/zone" .zone) }}
{{- $_ := set $selector "topology.kubernetes.io/zone" $label }}
{{- end }}
nodeSelector: {{ toJson $selector }}
volumes:
  - name: temporary
    emptyDir: {}
  - name: config
    projected:
      defaultMode: 0440
      sources:
        - configMap:
            name: {{ .root.Release.Name }}
            items: [{key: cluster.yaml, path: cluster.yaml}]
        {{- range $index, $identity := .identities }}
        - secret:
            name: {{ $.root.Release.Name }}-{{ $identity }}
            items:
              - {key: tls.crt, path: tls/{{ $identity }}.pem}
              - {key: tls.key, path: tls/{{ $identity }}.key}
              {{- if eq $index 0 }}
              - {key: ca.crt, path: tls/ca.pem}
              {{- end }}
        {{- end }}
  - name: data
    {{- if .dataClaim }}
    persistentVolumeClaim: {claimName: {{ .dataClaim }}}
    {{- else }}
    emptyDir: {}
    {{- end }}
  {{- with .backupClaim }}
  - name: backups
    persistentVolumeClaim: {claimName: {{ . }}}
  {{- end }}
  {{- with .kafkaSecret }}
  - name: kafka
    secret: {secretName: {{ . }}, defaultMode: 0440}
  {{- end }}
{{- end }}

{{/* Keys: those of ecstream.pod, and the optional image. The fields of the pod's container, except its command. */}}
{{- define "ecstream.container" -}}
name: ecstream
image: {{ .image | default .root.Values.image | required "set image to the image that deploy/Containerfile builds" | quote }}
resources: {{ toJson .values.resources }}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
volumeMounts:
  - {name: temporary, mountPath: /tmp}
  - {name: config, mountPath: /etc/ecstream, readOnly: true}
  - {name: data, mountPath: /var/lib/ecstream}
  {{- if .backupClaim }}
  - {name: backups, mountPath: /backups}
  {{- end }}
  {{- if .kafkaSecret }}
  - {name: kafka, mountPath: /etc/kafka, readOnly: true}
  {{- end }}
{{- end }}

{{/*
Keys: those of ecstream.pod; component; replicas; nodeId, which may contain $(POD_INDEX); and
budget, the pods that share a disruption budget and avoid sharing a host.
*/}}
{{- define "ecstream.statefulSet" -}}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .root.Release.Name }}-{{ .component }}
  labels: {{- include "ecstream.labels" . | nindent 4 }}
spec:
  serviceName: {{ .root.Release.Name }}
  replicas: {{ .replicas }}
  # A node becomes ready only beside the others.
  podManagementPolicy: Parallel
  # Kubernetes would restart the pods of all sets at once; deploy/restart-pods takes them in turn.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {{- include "ecstream.labels" . | nindent 6 }}
  template:
    metadata:
      labels:
        {{- include "ecstream.labels" . | nindent 8 }}
        ecstream.io/budget: {{ .budget }}
    spec:
      {{- include "ecstream.pod" . | nindent 6 }}
      topologySpreadConstraints:
        - topologyKey: kubernetes.io/hostname
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels:
              app.kubernetes.io/instance: {{ .root.Release.Name }}
              ecstream.io/budget: {{ .budget }}
      containers:
        - {{- include "ecstream.container" . | nindent 10 }}
          args: [node, --config, /etc/ecstream/cluster.yaml, --id, {{ quote .nodeId }}]
          env:
            - name: POD_INDEX
              valueFrom:
                fieldRef: {fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']"}
          # A start reads the whole backlog from disk before the node answers.
          startupProbe:
            httpGet: {path: /live, port: 7402, scheme: HTTPS}
            timeoutSeconds: 3
            periodSeconds: 2
            failureThreshold: 450
          livenessProbe:
            httpGet: {path: /live, port: 7402, scheme: HTTPS}
            timeoutSeconds: 3
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /health, port: 7402, scheme: HTTPS}
            timeoutSeconds: 3
            periodSeconds: 5
{{- end }}

{{/*
Keys: budget; minAvailable. A count of available pods also counts a workload without a pod, which
maxUnavailable does not.
*/}}
{{- define "ecstream.disruptionBudget" -}}
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .root.Release.Name }}-{{ .budget }}
spec:
  minAvailable: {{ .minAvailable }}
  selector:
    matchLabels:
      app.kubernetes.io/instance: {{ .root.Release.Name }}
      ecstream.io/budget: {{ .budget }}
{{- end }}
