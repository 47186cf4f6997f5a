{{- /* Each Service leads to one pod, ready or not: replicas must reach each other to become ready, and an unready server still takes work. */}}
{{- $dnsName := "external-dns.alpha.kubernetes.io/hostname" }}
{{- range $m := (include "blindlot.machines" . | fromJson).ours }}
{{- if ne $m.role "witness" }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ quote $m.name }}
  labels: {{- include "blindlot.labels" $m | nindent 4 }}
  annotations: {{ merge (dict $dnsName $m.host) $.Values.peers.annotations | toJson }}
spec:
  {{- if eq $.Values.peers.type "Headless" }}
  clusterIP: None
  {{- else }}
  type: LoadBalancer
  externalTrafficPolicy: Local
  loadBalancerSourceRanges: {{ toJson $.Values.peers.sourceRanges }}
  {{- end }}
  publishNotReadyAddresses: true
  selector: {statefulset.kubernetes.io/pod-name: {{ $m.name }}-0}
  ports:
    - {name: peers, port: {{ int $m.port }}, targetPort: peers}
{{- end }}
{{- if $m.public_url }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ $m.name }}-public
  labels: {{- include "blindlot.labels" $m | nindent 4 }}
  annotations: {{ merge (dict $dnsName $m.publicHost) $.Values.public.annotations | toJson }}
spec:
  type: LoadBalancer
  # This keeps the caller's address, by which a full relay shares out its room.
  externalTrafficPolicy: Local
  publishNotReadyAddresses: true
  selector: {statefulset.kubernetes.io/pod-name: {{ $m.name }}-0}
  ports:
    - {name: public, port: {{ $m.publicPort }}, targetPort: public}
    {{- if eq $m.role "relay" }}
    - {name: quic, port: {{ $m.publicPort }}, targetPort: quic, protocol: UDP}
    {{- end }}
{{- end }}
{{- end }}
