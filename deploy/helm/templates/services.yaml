# For game servers. It leads only to nodes that are ready.
apiVersion: v1
kind: Service
metadata:
  name: {{ include "onetrip.name" . }}
  labels: {{- include "onetrip.labels" . | nindent 4 }}
  annotations: {{- toYaml .Values.service.annotations | nindent 4 }}
spec:
  type: {{ .Values.service.type }}
  selector: {{- include "onetrip.selector" . | nindent 4 }}
  ports:
    - { name: redis, port: 7001, targetPort: redis }
---
# Gives each pod a name. A node gets ready only by reaching others, so all are listed.
apiVersion: v1
kind: Service
metadata:
  name: {{ include "onetrip.name" . }}-peers
  labels: {{- include "onetrip.labels" . | nindent 4 }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{- include "onetrip.selector" . | nindent 4 }}
  ports:
    - { name: http, port: 8001, targetPort: http }
    - { name: peer, port: 9001, targetPort: peer }
    - { name: peer-udp, port: 9001, targetPort: peer-udp, protocol: UDP }
