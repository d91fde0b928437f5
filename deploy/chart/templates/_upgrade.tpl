{{/* Changes whenever an upgrade may restart the pods. */}}
{{- define "tallyhall.podSettings" -}}
{{ list .Chart.Version (omit .Values "nodes" "upgradeBesideUnreadyPod") | toJson | sha256sum }}
{{- end }}

{{/* Kubernetes restarts the pods from the last to the first, and waits only for later ones. */}}
{{- define "tallyhall.refuseSecondOutage" -}}
{{- $ready := dict }}
{{- range $pod := .pods }}
  {{- range $pod.status.conditions }}
    {{- if and (eq .type "Ready") (eq .status "True") (not $pod.metadata.deletionTimestamp) }}
      {{- $_ := set $ready $pod.metadata.name true }}
    {{- end }}
  {{- end }}
{{- end }}
{{- $down := "" }}
{{- range $index := until (int .count) }}
  {{- $pod := printf "%s-%d" $.name $index }}
  {{- if not (hasKey $ready $pod) }}
    {{- $down = $pod }}
  {{- else if $down }}
    {{- fail (printf "%s is not ready, and this upgrade would stop %s too. Mend it first, or set upgradeBesideUnreadyPod=true" $down $pod) }}
  {{- end }}
{{- end }}
{{- end }}
