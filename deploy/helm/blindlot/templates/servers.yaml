{{- range $m := (include "blindlot.machines" . | fromJson).ours }}
{{- $pod := include "blindlot.pod" (dict "machine" $m "Values" $.Values) }}
---
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  name: {{ $m.claim }}
  labels: {{- include "blindlot.labels" $m | nindent 4 }}
  annotations: {helm.sh/resource-policy: keep}
spec:
  accessModes: [ReadWriteOnce]
  resources: {requests: {storage: {{ (get $.Values.resources $m.role).disk }}}}
  {{- with $.Values.storageClass }}
  storageClassName: {{ quote . }}
  {{- end }}
---
{{- if $m.create }}
# A replica that is created on a lost disk votes as if nothing had happened. So this is no init container,
# and it is a hook, which "helm rollback" does not run again.
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ $m.name }}-create
  labels: {{- include "blindlot.labels" $m | nindent 4 }}
  annotations:
    helm.sh/hook: post-install,post-upgrade
    helm.sh/hook-delete-policy: before-hook-creation,hook-succeeded
spec:
  backoffLimit: 0
  template: {{- $pod | nindent 4 }}
{{- else }}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ quote $m.name }}
  labels: {{- include "blindlot.labels" $m | nindent 4 }}
spec:
  replicas: 1
  serviceName: {{ quote $m.name }}
  # Otherwise an upgrade would restart every machine at once. restart.sh takes them in turn.
  updateStrategy: {type: OnDelete}
  selector: {matchLabels: {blindlot/machine: {{ quote $m.name }}}}
  template: {{- $pod | nindent 4 }}
{{- end }}
{{- end }}
