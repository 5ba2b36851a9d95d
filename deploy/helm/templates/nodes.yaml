{{- $labels := include "sorrel.labels" (dict "release" .Release.Name "component" "node") }}
{{- /* One StatefulSet per node: each has its own keys and zone, and any one can be removed. */}}
{{- range $process, $zone := .Values.nodes }}
{{- if not (kindIs "invalid" $zone) }}
{{- $name := printf "%s-%s" $.Release.Name $process }}
apiVersion: v1
kind: Service
metadata:
  name: {{ $name }}
  labels: {{- $labels | nindent 4 }}
spec:
  clusterIP: None
  # A node becomes ready only after it has reached the others.
  publishNotReadyAddresses: true
  selector:
    sorrel-process: {{ $name }}
  ports:
    - { name: link, port: 7400 }
    - { name: metrics, port: 7401 }
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
  labels: {{- $labels | nindent 4 }}
spec:
  serviceName: {{ $name }}
  replicas: 1
  # Otherwise an upgrade of the chart would restart all nodes at once.
  updateStrategy: { type: OnDelete }
  selector:
    matchLabels:
      sorrel-process: {{ $name }}
  template:
    metadata:
      labels:
        sorrel-process: {{ $name }}
        {{- $labels | nindent 8 }}
    spec:
      {{- include "sorrel.podSettings" $ | nindent 6 }}
      {{- with $.Values.node.zoneLabel }}
      nodeSelector:
        {{ . }}: {{ $zone | toString | quote }}
      {{- end }}
      affinity:
        podAntiAffinity:
          preferredDuringSchedulingIgnoredDuringExecution:
            - weight: 100
              podAffinityTerm:
                topologyKey: kubernetes.io/hostname
                labelSelector:
                  matchLabels: {{- $labels | nindent 20 }}
      containers:
        - name: node
          image: {{ $.Values.image | quote }}
          args: [node, --config, /etc/sorrel/config.toml, --no-core-dump]
          env:
            - { name: RUNTIME_DIRECTORY, value: /run/sorrel }
          ports:
            - { name: link, containerPort: 7400 }
            - { name: metrics, containerPort: 7401 }
          resources: {{- toYaml $.Values.node.resources | nindent 12 }}
          {{- /* The disruption budget counts ready pods, so a node is ready only while it votes. */}}
          {{- include "sorrel.containerSettings" (dict "readinessPath" "/health") | nindent 10 }}
          volumeMounts:
            - { name: files, mountPath: /etc/sorrel/config.toml, subPath: config.toml, readOnly: true }
            {{- if $.Values.node.hasFoundersFile }}
            - { name: files, mountPath: /etc/sorrel/founders.toml, subPath: founders.toml, readOnly: true }
            {{- end }}
            - { name: files, mountPath: /etc/sorrel/credentials, readOnly: true }
            - { name: data, mountPath: /var/lib/sorrel }
            - { name: state, mountPath: /var/lib/sorrel-state }
            - { name: runtime, mountPath: /run/sorrel }
      volumes:
        - name: files
          secret: { secretName: {{ $name }}, defaultMode: 0440 }
        # It outlasts a crash of the container, and no reboot.
        - name: runtime
          emptyDir: { medium: Memory, sizeLimit: 1Mi }
  # The state must outlast an erased or restored data volume.
  volumeClaimTemplates:
    {{- range $volume, $size := dict "data" $.Values.node.dataSize "state" "1Gi" }}
    - metadata:
        name: {{ $volume }}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $.Values.node.storageClassName }}
        storageClassName: {{ . | quote }}
        {{- end }}
        resources:
          requests:
            storage: {{ $size }}
    {{- end }}
---
{{- end }}
{{- end }}
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}-node
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- $labels | nindent 6 }}
