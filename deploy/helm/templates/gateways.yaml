{{- $labels := include "sorrel.labels" (dict "release" .Release.Name "component" "gateway") }}
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-gateway
  labels: {{- $labels | nindent 4 }}
  annotations: {{- toYaml .Values.gateway.service.annotations | nindent 4 }}
spec:
  type: {{ .Values.gateway.service.type }}
  {{- if ne .Values.gateway.service.type "ClusterIP" }}
  # Keeps the source address, by which a gateway limits its clients.
  externalTrafficPolicy: Local
  {{- end }}
  selector: {{- $labels | nindent 4 }}
  ports:
    - { name: devices, port: {{ .Values.gateway.service.port }}, targetPort: devices }
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ .Release.Name }}-gateway
  labels: {{- $labels | nindent 4 }}
spec:
  {{- if not (kindIs "invalid" .Values.gateway.replicas) }}
  replicas: {{ .Values.gateway.replicas }}
  {{- end }}
  strategy:
    rollingUpdate: { maxUnavailable: 0, maxSurge: 1 }
  selector:
    matchLabels: {{- $labels | nindent 6 }}
  template:
    metadata:
      labels: {{- $labels | nindent 8 }}
    spec:
      {{- include "sorrel.podSettings" . | nindent 6 }}
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: topology.kubernetes.io/zone
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {{- $labels | nindent 14 }}
      containers:
        - name: gateway
          image: {{ .Values.image | quote }}
          args: [gateway, --config, /etc/sorrel/config.toml, --no-core-dump]
          ports:
            - { name: devices, containerPort: 7500 }
            - { name: metrics, containerPort: 7501 }
          resources: {{- toYaml .Values.gateway.resources | nindent 12 }}
          {{- include "sorrel.containerSettings" (dict "readinessPath" "/ready") | nindent 10 }}
          volumeMounts:
            - { name: files, mountPath: /etc/sorrel, readOnly: true }
      volumes:
        - name: files
          secret: { secretName: {{ .Release.Name }}-{{ .Values.gateway.name }}, defaultMode: 0440 }
