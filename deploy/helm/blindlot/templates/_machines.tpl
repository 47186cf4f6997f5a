{{- /* blindlot.machines gives this release's machines as JSON: the topology's keys, and what follows from them and the values. */}}
{{- define "blindlot.machines" }}
  {{- $text := required "give the topology file: --set-file topology=topology.json" .Values.topology }}
  {{- $topology := trimPrefix "\ufeff" $text | fromJson }}
  {{- if not $topology.machines }}
    {{- fail (printf "topology: give a topology file in UTF-8, with --set-file: %s" ($topology.Error | default "this has no machines")) }}
  {{- end }}
  {{- $parties := list }}
  {{- $regions := list }}
  {{- $ours := list }}
  {{- $foreign := list }}
  {{- range $m := $topology.machines }}
    {{- $party := get (dict "relay" "relays" "witness" $m.name) $m.role | default "operator" }}
    {{- $parties = append $parties $party }}
    {{- if ne $party $.Values.party }}
      {{- $foreign = append $foreign $m.name }}
    {{- else if ne $m.role "platform" }}
      {{- $regions = append $regions (get $m "region") }}
      {{- if eq (get $m "region") $.Values.region }}
        {{- $ours = append $ours $m }}
      {{- end }}
    {{- end }}
  {{- end }}
  {{- if not $regions }}
    {{- fail (printf "party: %q is none of %q" .Values.party (uniq $parties)) }}
  {{- else if not $ours }}
    {{- fail (printf "region: %q is none of this party's, which are %q" .Values.region (uniq $regions)) }}
  {{- end }}

  {{- range $m := $ours }}
    {{- /* The machines of a group stand in for each other. */}}
    {{- $_ := set $m "group" (eq $m.role "ledger" | ternary (printf "ledger-%d" (int $m.shard)) $m.role) }}
    {{- $_ = set $m "votes" (has $m.role (list "ledger" "log" "witness")) }}
    {{- if kindIs "string" $.Values.create }}
      {{- $_ = set $m "create" $m.votes }}
    {{- else }}
      {{- $_ = set $m "create" (has $m.name $.Values.create) }}
    {{- end }}
    {{- /* A replacement gets an empty disk. */}}
    {{- $_ = set $m "claim" (printf "%s-generation-%d" $m.name (int $m.generation)) }}
    {{- with $m.zone }}
      {{- $_ = set $m "nodeZone" (get $.Values.zones . | default .) }}
    {{- end }}
    {{- with $m.public_url }}
      {{- $url := urlParse . }}
      {{- $_ = set $m "publicHost" $url.hostname }}
      {{- $_ = set $m "publicPort" (regexFind ":[0-9]+$" $url.host | trimPrefix ":" | default 443) }}
    {{- end }}
  {{- end }}
  {{- dict "ours" $ours "foreign" $foreign "all" $topology.machines | toJson }}
{{- end }}

{{- define "blindlot.labels" -}}
app.kubernetes.io/name: blindlot
app.kubernetes.io/component: {{ .role | quote }}
blindlot/machine: {{ .name | quote }}
blindlot/group: {{ .group | quote }}
{{- end }}
