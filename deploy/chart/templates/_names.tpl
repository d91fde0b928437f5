{{- define "tallyhall.labels" -}}
app.kubernetes.io/name: tallyhall
app.kubernetes.io/instance: {{ .Release.Name | quote }}
{{- end }}

{{- define "tallyhall.domain" -}}
{{ .Release.Name }}-nodes.{{ .Release.Namespace }}.svc.{{ .Values.clusterDomain }}
{{- end }}

{{- define "tallyhall.backupLabels" -}}
app.kubernetes.io/name: tallyhall-backup
app.kubernetes.io/instance: {{ .Release.Name | quote }}
{{- end }}
