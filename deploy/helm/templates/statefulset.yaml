apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ include "onetrip.name" . }}
  labels: {{- include "onetrip.labels" . | nindent 4 }}
spec:
  serviceName: {{ include "onetrip.name" . }}-peers
  replicas: {{ include "onetrip.replicas" . }}
  # No node is ready until all have started once.
  podManagementPolicy: Parallel
  # A node that has restarted serves before its leaders are back and its caches are warm.
  minReadySeconds: 20
  selector:
    matchLabels: {{- include "onetrip.selector" . | nindent 6 }}
  template:
    metadata:
      labels: {{- include "onetrip.labels" . | nindent 8 }}
      annotations:
        # A node reads its config only at its start.
        checksum/secret: {{ include (print .Template.BasePath "/secret.yaml") . | sha256sum }}
        prometheus.io/scrape: "true"
        prometheus.io/port: "8001"
    spec:
      # SIGTERM hands off leaderships and flushes the store.
      terminationGracePeriodSeconds: 60
      automountServiceAccountToken: false
      enableServiceLinks: false
      imagePullSecrets: {{- toYaml .Values.imagePullSecrets | nindent 8 }}
      nodeSelector: {{- toYaml .Values.nodeSelector | nindent 8 }}
      tolerations: {{- toYaml .Values.tolerations | nindent 8 }}
      {{- if .Values.spreadOverMachines }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{- include "onetrip.selector" . | nindent 18 }}
      {{- end }}
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: { type: RuntimeDefault }
        {{- if semverCompare ">=1.32-0" .Capabilities.KubeVersion.Version }}
        # Those of deploy/90-onetrip.conf that any pod may set.
        sysctls:
          - { name: net.ipv4.tcp_rmem, value: 4096 1048576 33554432 }
          - { name: net.ipv4.tcp_wmem, value: 4096 1048576 33554432 }
        {{- end }}
      containers:
        - name: onetrip
          image: {{ .Values.image | quote }}
          args: [serve, --config, /etc/onetrip/onetrip.toml]
          env:
            - name: POD_NAME
              valueFrom: { fieldRef: { fieldPath: metadata.name } }
            - { name: VOLUME, value: /var/lib/onetrip }
            - { name: LISTEN_ADDRESS, value: {{ .Values.listenAddress | quote }} }
          ports:
            - { name: redis, containerPort: 7001 }
            - { name: http, containerPort: 8001 }
            - { name: peer, containerPort: 9001 }
            - { name: peer-udp, containerPort: 9001, protocol: UDP }
          readinessProbe:
            httpGet: { path: /readyz, port: http }
            periodSeconds: 1
            timeoutSeconds: 2
            failureThreshold: 2
          # A restart cures little, and several at once can make the cluster wait.
          livenessProbe:
            httpGet: { path: /healthz, port: http }
            periodSeconds: 10
            timeoutSeconds: 10
            failureThreshold: 12
          resources: {{- toYaml .Values.resources | nindent 12 }}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: config, mountPath: /etc/onetrip, readOnly: true }
            - { name: data, mountPath: /var/lib/onetrip }
      volumes:
        - name: config
          secret: { secretName: {{ include "onetrip.name" . }}, defaultMode: 288 } # 0440
  volumeClaimTemplates:
    - metadata: { name: data }
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .Values.storage.className }}
        storageClassName: {{ . | quote }}
        {{- end }}
        resources:
          requests: { storage: {{ .Values.storage.size }} }
