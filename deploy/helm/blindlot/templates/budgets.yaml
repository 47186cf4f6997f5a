{{- $sizes := dict }}
{{- range (include "blindlot.machines" . | fromJson).ours }}
  {{- $_ := set $sizes .group (add1 (get $sizes .group)) }}
{{- end }}
{{- range $group, $size := $sizes }}
{{- if gt $size 1 }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $group }}
spec:
  # One at a time. "maxUnavailable: 1" would not count a machine whose pod is missing, since each has a StatefulSet of its own.
  minAvailable: {{ sub $size 1 }}
  selector: {matchLabels: {blindlot/group: {{ $group }}}}
{{- end }}
{{- end }}
