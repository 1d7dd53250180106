{{/* The pods' names are the nodes' names, which every region must know. So no release is in them. */}}
{{- define "onetrip.name" -}}
onetrip-{{ required "set `region`, such as --set region=eu" .Values.region }}
{{- end }}

{{- define "onetrip.selector" -}}
app.kubernetes.io/name: onetrip
app.kubernetes.io/instance: {{ include "onetrip.name" . }}
{{- end }}

{{- define "onetrip.labels" -}}
{{ include "onetrip.selector" . }}
app.kubernetes.io/version: {{ .Chart.AppVersion | quote }}
app.kubernetes.io/managed-by: {{ .Release.Service }}
{{- end }}

{{- define "onetrip.replicas" -}}
{{- $first := 0 }}
{{- range .Values.cluster.regions }}{{ if eq .name $.Values.region }}{{ $first = .nodes }}{{ end }}{{ end }}
{{- if not (kindIs "invalid" .Values.replicas) }}{{ int .Values.replicas }}
{{- else if $first }}{{ int $first }}
{{- else }}{{ fail "`cluster.regions` does not list this `region`. Correct it, or set `replicas` for a region with only gateways" }}
{{- end }}
{{- end }}

{{/* One config for all the region's nodes. */}}
{{- define "onetrip.config" -}}
{{- $cluster := .Values.cluster -}}
{{- if not $cluster.regions }}{{ fail "pass the values that `onetrip init --kubernetes` wrote" }}{{ end -}}
name = "${POD_NAME}"
region = {{ .Values.region | quote }}
data_dir = "${VOLUME}/${POD_NAME}"
resp_listen = "${LISTEN_ADDRESS}:7001"
http_listen = "${LISTEN_ADDRESS}:8001"
peer_listen = "${LISTEN_ADDRESS}:9001"
tls_ca = "ca.pem"
tls_cert = "node.pem"
tls_key = "node.key"
shards = {{ int $cluster.shards }}
bootstrap_before = {{ int64 $cluster.bootstrapBefore }}
bootstrap_unasked = {{ .Values.bootstrap }}
regions = [{{ range $cluster.regions }}{{ .name | quote }}, {{ end }}]
nodes = [
{{- range $region := $cluster.regions }}
{{- range $ordinal := until (int $region.nodes) }}
{{- $pod := printf "onetrip-%s-%d" $region.name $ordinal }}
  { name = {{ $pod | quote }}, region = {{ $region.name | quote }}, peer = "{{ $pod }}.{{ $region.domain }}:9001" },
{{- end }}
{{- end }}
]
users = [
{{- range $cluster.users }}
  { name = {{ .name | quote }}, access = {{ .access | quote }}, password_hash = {{ .password_hash | quote }} },
{{- end }}
]
{{ .Values.extraConfig }}
{{- end }}
