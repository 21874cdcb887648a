{{/* The files that describe the cluster. */}}

{{- define "ecstream.groupSize" -}}
{{ add .Values.code.data_pieces .Values.code.parity_pieces }}
{{- end }}

{{/* Every node under the key `nodes`, each with the host name of its pod. */}}
{{- define "ecstream.nodes" -}}
{{- $domain := printf "%s.%s.svc.%s" .Release.Name .Release.Namespace .Values.clusterDomain -}}
nodes:
{{- range $role := list "controller" "source" "sink" }}
{{- range (get $.Values $role).nodes }}
  - {id: {{ .id }}, role: {{ $role }}, zone: {{ quote .zone }}, host: {{ $.Release.Name }}-{{ .id }}-0.{{ $domain }}}
{{- end }}
{{- end }}
{{- range $group, $zone := .Values.processor.groups }}
{{- range until (include "ecstream.groupSize" $ | int) }}
{{- $id := printf "processor-%d-%d" $group . }}
  - {id: {{ $id }}, role: processor, group: {{ $group }}, zone: {{ quote $zone }}, host: {{ $.Release.Name }}-{{ $id }}.{{ $domain }}}
{{- end }}
{{- end }}
{{- end }}

{{- define "ecstream.clusterFile" -}}
format_version: 1
cluster_id: {{ required "set clusterId to a name that no other cluster has" .Values.clusterId | quote }}
code: {{ toJson .Values.code }}
subscriptions: {{ toJson .Values.subscriptions }}
settings: {{ toJson .Values.settings }}
tls_directory: tls
{{- /* As text, because Helm would reformat the numbers. */}}
job:
  {{- required "pass the job with --set-file job=FILE" .Values.job | trim | nindent 2 }}
nodes:
{{- range (include "ecstream.nodes" . | fromYaml).nodes }}
  - id: {{ .id }}
    role: {{ .role }}
    {{- if eq .role "processor" }}
    group: {{ .group }}
    {{- end }}
    zone: {{ quote .zone }}
    address: {{ .host }}:7400
    {{- if has .role (list "source" "sink") }}
    api_address: {{ .host }}:7401
    {{- end }}
    http_address: {{ .host }}:7402
    listen_host: 0.0.0.0
    data_directory: /var/lib/ecstream/{{ .id }}
{{- end }}
{{- end }}

{{/* For file_sd_configs of Prometheus. The certificates name hosts, not the pods' IP addresses. */}}
{{- define "ecstream.targets" -}}
{{- range (include "ecstream.nodes" . | fromYaml).nodes }}
- targets: [{{ printf "%s:7402" .host | quote }}]
  labels: {instance: {{ .id }}}
{{- end }}
{{- end }}
