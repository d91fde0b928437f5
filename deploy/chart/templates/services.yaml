# For HTTP callers and gateways.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "tallyhall.labels" . | nindent 4 }}
spec:
  selector: {{- include "tallyhall.labels" . | nindent 4 }}
  ports:
    - { name: https, port: 7400 }
    - { name: grpc, port: 7403, appProtocol: tls }
---
# Names each node, even before it is ready, since it needs its peers to become so.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-nodes
  labels: {{- include "tallyhall.labels" . | nindent 4 }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{- include "tallyhall.labels" . | nindent 4 }}
  ports:
    - { name: https, port: 7400 }
    - { name: binary, port: 7401 }
    - { name: peer, port: 7402 }
