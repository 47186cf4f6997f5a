{{- /* This renders nothing. It refuses what could not run on Kubernetes; provisioning has checked the rest of the topology. */}}
{{- $machines := include "blindlot.machines" . | fromJson }}

{{- if not (regexMatch "^\\S+:[\\w.-]+$" .Values.image) }}
  {{- fail (printf "image: %q is not a name with a tag or a digest" .Values.image) }}
{{- else if regexMatch (printf "^%s[:@]" (eq .Values.party "relays" | ternary "blindlot" "blindlot-relay")) (base .Values.image) }}
  {{- fail (printf "image: %s lacks this party's program: relays run blindlot-relay, and the others blindlot" .Values.image) }}
{{- end }}
{{- if hasKey .Values.nodeSelector "topology.kubernetes.io/zone" }}
  {{- fail "nodeSelector: the topology sets each machine's zone, so use the value zones" }}
{{- end }}

{{- $names := dict }}
{{- range $m := $machines.all }}
  {{- range compact (list (ne $m.role "witness" | ternary $m.host "") $m.publicHost) }}
    {{- $_ := set $names (lower .) (add1 (get $names (lower .))) }}
  {{- end }}
{{- end }}

{{- $voters := list }}
{{- $zones := dict }}
{{- range $m := $machines.ours }}
  {{- $hasPeers := ne $m.role "witness" }}
  {{- $any := list "0.0.0.0" "::" }}
  {{- $why := "" }}
  {{- if $m.other_software }}
    {{- $why = "it runs other software" }}
  {{- else if or (not (regexMatch "^[a-z][a-z0-9-]{0,51}$" $m.name)) (hasSuffix "-public" $m.name) }}
    {{- $why = "on Kubernetes a name starts with a letter, has at most 52 characters, and does not end in -public" }}
  {{- else if not (and (has $m.listen_host $any) (has $m.admin_host $any)) }}
    {{- $why = `set "listen_host" and "admin_host" to "0.0.0.0" in the topology, since a pod's address changes` }}
  {{- else if lt (int $m.port) 1024 }}
    {{- $why = `"port" must be 1024 or more, since a pod has no privileges; "public_url" may still have port 443` }}
  {{- else if not (isAbs (get $m "data_dir")) }}
    {{- $why = `"data_dir" must be an absolute path, at which its disk is mounted` }}
  {{- else if and (has $m.role (list "relay" "issuer" "witness")) (not $m.public_url) }}
    {{- $why = `it needs a "public_url" in the topology, for its public balancer` }}
  {{- else if ne (empty $m.public_cert) (empty $.Values.public.certificateSecret) }}
    {{- $why = `give both "public_cert" in the topology and the value public.certificateSecret, or neither` }}
  {{- else if and $m.public_cert (ne (print $m.public_cert " " $m.public_key) "/etc/blindlot/public/tls.crt /etc/blindlot/public/tls.key") }}
    {{- $why = `"public_cert" and "public_key" must be /etc/blindlot/public/tls.crt and /etc/blindlot/public/tls.key` }}
  {{- else if and $hasPeers (eq $.Values.peers.type "LoadBalancer") (not $.Values.peers.sourceRanges) }}
    {{- $why = "list the other servers' networks in peers.sourceRanges, or its balancer would be open to all" }}
  {{- else if and $m.zone $.Values.zones (not (get $.Values.zones $m.zone)) }}
    {{- $why = printf "the value zones lacks its zone, %s" $m.zone }}
  {{- else if and $m.zone (ne $m.zone (get $zones $m.nodeZone | default $m.zone)) }}
    {{- $why = printf "the value zones puts both %s and %s in %s, so they would fail together" (get $zones $m.nodeZone) $m.zone $m.nodeZone }}
  {{- else }}
    {{- range compact (list ($hasPeers | ternary $m.host "") $m.publicHost) }}
      {{- if or (regexMatch "^[0-9.]+$|:" .) (gt (get $names (lower .)) 1) }}
        {{- $why = printf `each "host" and "public_url" leads to one Service, so it needs a DNS name of its own, and %s is not that` . }}
      {{- end }}
    {{- end }}
  {{- end }}
  {{- if and $m.create $m.generation }}
    {{- $why = "it is a replacement, so start it without create" }}
  {{- end }}
  {{- with $why }}
    {{- fail (printf "%s: %s" $m.name .) }}
  {{- end }}
  {{- with $m.zone }}
    {{- $_ := set $zones $m.nodeZone . }}
  {{- end }}
  {{- if $m.votes }}
    {{- $voters = append $voters $m.name }}
  {{- end }}
{{- end }}
{{- if kindIs "slice" .Values.create }}
  {{- range .Values.create }}
    {{- if not (has . $voters) }}
      {{- fail (printf "create: %q is none of this release's ledger replicas, log replicas and witnesses, which are %q" . $voters) }}
    {{- end }}
  {{- end }}
{{- end }}

{{- /* The rest asks the cluster. Under "helm template" there is none, and lookup gives nothing. */}}
{{- with lookup "v1" "Secret" .Release.Namespace "" }}
  {{- $folders := dict }}
  {{- range .items }}
    {{- $_ := set $folders .metadata.name (.data | default dict) }}
  {{- end }}
  {{- range $machines.foreign }}
    {{- if hasKey $folders . }}
      {{- fail (printf "the namespace %s holds the Secret of %s, which another party runs" $.Release.Namespace .) }}
    {{- end }}
  {{- end }}
  {{- $started := list }}
  {{- range (lookup "apps/v1" "StatefulSet" $.Release.Namespace "").items }}
    {{- $started = append $started (dig "metadata" "labels" "blindlot/group" "" .) }}
  {{- end }}
  {{- range $m := $machines.ours }}
    {{- $config := dig $m.name "config.json" "" $folders | b64dec | fromJson }}
    {{- if ne (get $config "name") $m.name }}
      {{- fail (printf "%s: the namespace %s has no Secret of that name with its folder" $m.name $.Release.Namespace) }}
    {{- end }}
    {{- $admin := list (printf "0.0.0.0:%d" (add1 $m.port)) (printf "[::]:%d" (add1 $m.port)) }}
    {{- if not (and (has $config.admin $admin) (eq $config.data_dir $m.data_dir) (eq (get $config "zone") (get $m "zone"))) }}
      {{- fail (printf "%s: its Secret is from another topology: provision, and store the folders again" $m.name) }}
    {{- end }}
    {{- if and $m.create (has $m.group $started) }}
      {{- fail (printf "%s: %s has been started before, so leave out create: an empty disk catches up from its peers" $m.name $m.group) }}
    {{- end }}
  {{- end }}
{{- end }}
