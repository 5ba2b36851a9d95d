{{- define "sorrel.labels" -}}
app.kubernetes.io/name: sorrel
app.kubernetes.io/instance: {{ .release | quote }}
app.kubernetes.io/component: {{ .component }}
{{- end }}

{{- define "sorrel.podSettings" -}}
automountServiceAccountToken: false
enableServiceLinks: false
# A server exits within 60 s of SIGTERM.
terminationGracePeriodSeconds: 70
securityContext:
  runAsNonRoot: true
  runAsUser: 65532
  fsGroup: 65532
  # Otherwise each start would visit every file of the store.
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: { type: RuntimeDefault }
{{- end }}

{{- define "sorrel.containerSettings" -}}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: { drop: [ALL] }
# /health is no liveness probe: it fails while other machines are down, which no restart repairs.
startupProbe:
  httpGet: { path: /live, port: metrics }
  periodSeconds: 5
  # A node may repair its store before it listens.
  failureThreshold: 8640
livenessProbe:
  httpGet: { path: /live, port: metrics }
  timeoutSeconds: 5
  failureThreshold: 6
readinessProbe:
  httpGet: { path: {{ .readinessPath }}, port: metrics }
  periodSeconds: 2
  timeoutSeconds: 2
{{- end }}
