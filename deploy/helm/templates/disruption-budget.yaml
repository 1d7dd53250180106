apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ include "onetrip.name" . }}
  labels: {{- include "onetrip.labels" . | nindent 4 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- include "onetrip.selector" . | nindent 6 }}
