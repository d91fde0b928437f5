{{- $domain := include "tallyhall.domain" . }}
{{- $name := .Release.Name }}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
  labels: {{- include "tallyhall.labels" . | nindent 4 }}
spec:
  serviceName: {{ $name }}-nodes
  replicas: {{ .Values.nodes }}
  # No node is ready alone.
  podManagementPolicy: Parallel
  # Kubernetes would stop a pod beside a dead one, so the script `restart` does the upgrades.
  updateStrategy: { type: OnDelete, rollingUpdate: null }
  selector:
    matchLabels: {{- include "tallyhall.labels" . | nindent 6 }}
  template:
    metadata:
      labels: {{- include "tallyhall.labels" . | nindent 8 }}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
      nodeSelector: {{ toJson .Values.nodeSelector }}
      tolerations: {{ toJson .Values.tolerations }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{- include "tallyhall.labels" . | nindent 18 }}
      {{- if .Values.zones }}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {{- include "tallyhall.labels" . | nindent 14 }}
      {{- end }}
      securityContext:
        runAsNonRoot: true
        fsGroup: 7400
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: { type: RuntimeDefault }
      containers:
        - name: node
          image: {{ .Values.image | quote }}
          args:
            - node
            - --name=$(POD)
            - --host=$(MACHINE)
            {{- if .Values.zones }}
            - --zone=$(ZONE)
            {{- end }}
            - --bind=0.0.0.0
            - --http=$(POD).{{ $domain }}:7400
            - --binary=$(POD).{{ $domain }}:7401
            - --peer=$(POD).{{ $domain }}:7402
            - --grpc=$(POD).{{ $domain }}:7403
            - --seeds={{ $name }}-0.{{ $domain }}:7402,{{ $name }}-1.{{ $domain }}:7402,{{ $name }}-2.{{ $domain }}:7402
            - --data=/var/lib/tallyhall/data
            - --boot-notes=/run/tallyhall
            - --credentials=/etc/tallyhall/credentials
            {{- range $setting, $value := .Values.settings }}
            - {{ printf "--%s=%s" $setting (toJson $value | trimAll "\"") | quote }}
            {{- end }}
          env:
            - name: POD
              valueFrom: { fieldRef: { fieldPath: metadata.name } }
            - name: MACHINE
              valueFrom: { fieldRef: { fieldPath: spec.nodeName } }
            - name: ZONE
              valueFrom: { fieldRef: { fieldPath: "metadata.labels['topology.kubernetes.io/zone']" } }
            # For commands that are run in the pod.
            - name: TALLYHALL_URL
              value: https://$(POD).{{ $domain }}:7400
            - name: TALLYHALL_CA
              value: /etc/tallyhall/credentials/ca.pem
          ports:
            - { name: https, containerPort: 7400 }
            - { name: binary, containerPort: 7401 }
            - { name: peer, containerPort: 7402 }
            - { name: grpc, containerPort: 7403 }
          startupProbe:
            httpGet: { path: /health/live, port: https, scheme: HTTPS }
            periodSeconds: 2
            failureThreshold: 300
          livenessProbe:
            httpGet: { path: /health/live, port: https, scheme: HTTPS }
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: { path: /health/serving, port: https, scheme: HTTPS }
            periodSeconds: 2
            timeoutSeconds: 2
          resources:
            limits: { cpu: {{ .Values.cores }}, memory: {{ .Values.memory | quote }} }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: data, mountPath: /var/lib/tallyhall }
            - { name: credentials, mountPath: /etc/tallyhall/credentials, readOnly: true }
            - { name: scratch, mountPath: /tmp }
            - name: boot-notes
              mountPath: /run/tallyhall
              subPathExpr: tallyhall-{{ .Release.Namespace }}-$(POD)
      volumes:
        - name: credentials
          secret: { secretName: {{ .Values.credentialsSecret | quote }}, defaultMode: 0440 }
        - { name: scratch, emptyDir: {} }
        - name: boot-notes
          {{- if .Values.bootNotesOnHost }}
          hostPath: { path: /dev/shm, type: Directory }
          {{- else }}
          emptyDir: { medium: Memory, sizeLimit: 16Mi }
          {{- end }}
  volumeClaimTemplates:
    - metadata: { name: data }
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .Values.storageClass }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests: { storage: {{ .Values.disk | quote }} }
