apiVersion: v1
kind: Secret
metadata:
  name: {{ include "onetrip.name" . }}
  labels: {{- include "onetrip.labels" . | nindent 4 }}
data:
  onetrip.toml: {{ include "onetrip.config" . | b64enc }}
  ca.pem: {{ required "`tls.ca` is missing" .Values.tls.ca | b64enc }}
  node.pem: {{ required "`tls.certificate` is missing" .Values.tls.certificate | b64enc }}
  node.key: {{ required "`tls.key` is missing" .Values.tls.key | b64enc }}
