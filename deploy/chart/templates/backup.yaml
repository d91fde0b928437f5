{{- if .Values.backup.claim }}
{{- $domain := include "tallyhall.domain" . }}
{{- $name := .Release.Name }}
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ $name }}-backup
  # Other labels than the nodes', so that no service sends callers here.
  labels: {{- include "tallyhall.backupLabels" . | nindent 4 }}
spec:
  replicas: 1
  # A folder takes one command at a time.
  strategy: { type: Recreate }
  selector:
    matchLabels: {{- include "tallyhall.backupLabels" . | nindent 6 }}
  template:
    metadata:
      labels: {{- include "tallyhall.backupLabels" . | nindent 8 }}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
      nodeSelector: {{ toJson .Values.backup.nodeSelector }}
      tolerations: {{ toJson .Values.tolerations }}
      securityContext:
        runAsNonRoot: true
        fsGroup: 7400
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: { type: RuntimeDefault }
      containers:
        - name: backup
          image: {{ .Values.image | quote }}
          args:
            - backup
            - /var/backups/tallyhall/{{ .Values.backup.folder }}
            - --every={{ int .Values.backup.everySeconds }}
            - --metrics=0.0.0.0:7404
            - --url=https://{{ $name }}-0.{{ $domain }}:7400,https://{{ $name }}-1.{{ $domain }}:7400,https://{{ $name }}-2.{{ $domain }}:7400
            - --ca=/etc/tallyhall/credentials/ca.pem
            - --token-file=/etc/tallyhall/token/token
          env:
            - { name: JAVA_TOOL_OPTIONS, value: -XX:MaxRAMPercentage=70 }
          ports:
            - { name: backup-metrics, containerPort: 7404 }
          resources:
            limits: { cpu: {{ .Values.backup.cores }}, memory: {{ .Values.backup.memory | quote }} }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: backups, mountPath: /var/backups/tallyhall }
            - { name: credentials, mountPath: /etc/tallyhall/credentials, readOnly: true }
            - { name: token, mountPath: /etc/tallyhall/token, readOnly: true }
            - { name: scratch, mountPath: /tmp }
      volumes:
        - name: backups
          persistentVolumeClaim: { claimName: {{ .Values.backup.claim | quote }} }
        - name: credentials
          secret:
            secretName: {{ .Values.credentialsSecret | quote }}
            items: [{ key: ca.pem, path: ca.pem }]
        - name: token
          secret: { secretName: {{ .Values.backup.tokenSecret | quote }}, defaultMode: 0440 }
        - { name: scratch, emptyDir: {} }
{{- end }}
