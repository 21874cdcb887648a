{{- if eq .Values.mode "run" }}
{{- $groupSize := include "ecstream.groupSize" . | int }}
{{- range $group, $zone := .Values.processor.groups }}
{{- $name := printf "processor-%d" $group }}
{{- /* The pods of a set have one template, so each gets the keys of its whole group. */}}
{{- $ids := list }}
{{- range until $groupSize }}
{{- $ids = append $ids (printf "%s-%d" $name .) }}
{{- end }}
---
{{ include "ecstream.statefulSet" (dict "root" $ "component" $name "values" $.Values.processor "zone" $zone "replicas" $groupSize "nodeId" (printf "%s-$(POD_INDEX)" $name) "identities" $ids "budget" $name) }}
---
{{ include "ecstream.disruptionBudget" (dict "root" $ "budget" $name "minAvailable" $.Values.code.data_pieces) }}
{{- end }}
{{- end }}
