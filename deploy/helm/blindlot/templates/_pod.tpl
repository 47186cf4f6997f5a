{{- /* blindlot.pod is the pod of a machine's server, or of its "create" command. It meets the restricted Pod Security Standard. */}}
{{- define "blindlot.pod" -}}
{{- $m := .machine -}}
{{- $size := get .Values.resources $m.role -}}
{{- $folder := print "/etc/blindlot/machines/" $m.name -}}
metadata:
  labels: {{- include "blindlot.labels" $m | nindent 4 }}
spec:
  restartPolicy: {{ $m.create | ternary "Never" "Always" }}
  # A server drains for up to 30 s.
  terminationGracePeriodSeconds: 45
  automountServiceAccountToken: false
  enableServiceLinks: false
  imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
  tolerations: {{ toJson .Values.tolerations }}
  nodeSelector: {{ merge (empty $m.zone | ternary dict (dict "topology.kubernetes.io/zone" $m.nodeZone)) .Values.nodeSelector | toJson }}
  topologySpreadConstraints:
    - topologyKey: kubernetes.io/hostname
      maxSkew: 1
      whenUnsatisfiable: ScheduleAnyway
      labelSelector: {matchLabels: {blindlot/group: {{ quote $m.group }}}}
  securityContext:
    runAsNonRoot: true
    runAsUser: 65532
    runAsGroup: 65532
    fsGroup: 65532
    fsGroupChangePolicy: OnRootMismatch
    seccompProfile: {type: RuntimeDefault}
  containers:
    - name: server
      image: {{ quote .Values.image }}
      {{- if eq $m.role "relay" }}
      command: [/usr/local/bin/blindlot-relay]
      {{- else }}
      command: [/usr/local/bin/blindlot, {{ quote $m.role }}{{ if $m.create }}, create{{ end }}]
      {{- end }}
      args: [--config, {{ $folder }}/config.json]
      securityContext:
        allowPrivilegeEscalation: false
        readOnlyRootFilesystem: true
        capabilities: {drop: [ALL]}
      resources:
        requests: {cpu: {{ quote $size.cpu }}, memory: {{ $size.memory }}}
        limits: {memory: {{ $size.memory }}}
      terminationMessagePolicy: FallbackToLogsOnError
      # With a subPath, a renewed certificate would not reach the running server.
      volumeMounts:
        - {name: folder, mountPath: {{ $folder }}, readOnly: true}
        - {name: data, mountPath: {{ quote $m.data_dir }}}
        {{- if $m.public_cert }}
        - {name: certificate, mountPath: /etc/blindlot/public, readOnly: true}
        {{- end }}
      {{- if not $m.create }}
      ports:
        - {name: admin, containerPort: {{ add $m.port 1 }}}
        {{- if ne $m.role "witness" }}
        - {name: peers, containerPort: {{ int $m.port }}}
        {{- end }}
        {{- if eq $m.role "gateway" }}
        - {name: datagrams, containerPort: {{ int $m.port }}, protocol: UDP}
        {{- end }}
        {{- if $m.public_url }}
        - {name: public, containerPort: {{ add $m.port 2 }}}
        {{- end }}
        {{- if eq $m.role "relay" }}
        - {name: quic, containerPort: {{ add $m.port 2 }}, protocol: UDP}
        {{- end }}
      startupProbe: {httpGet: {path: /healthz, port: admin}, periodSeconds: 2, timeoutSeconds: 2, failureThreshold: 150}
      livenessProbe: {httpGet: {path: /healthz, port: admin}, periodSeconds: 10, timeoutSeconds: 10, failureThreshold: 6}
      # The disruption budgets count on this, so one failure is enough. It takes no traffic away.
      readinessProbe: {httpGet: {path: /readyz, port: admin}, initialDelaySeconds: {{ .Values.readyAfterSeconds }}, periodSeconds: 2, timeoutSeconds: 2, failureThreshold: 1}
      {{- end }}
  volumes:
    - {name: folder, secret: {secretName: {{ quote $m.name }}, defaultMode: 0440}}
    - {name: data, persistentVolumeClaim: {claimName: {{ $m.claim }}}}
    {{- if $m.public_cert }}
    - {name: certificate, secret: {secretName: {{ quote .Values.public.certificateSecret }}, defaultMode: 0440}}
    {{- end }}
{{- end }}
