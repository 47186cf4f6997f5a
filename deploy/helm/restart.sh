#!/usr/bin/env bash
# Restarts the named machines, or else all whose pods are out of date, one at a time and within their disruption budgets.
# Those that are not ready go first: at once if they run no server, and otherwise one of a group at a time.
# It stops when nothing has come of 20 minutes, and may be run again.
set -euo pipefail
[ $# -ge 1 ] || { echo "usage: restart.sh NAMESPACE [MACHINE...]" >&2; exit 2; }
namespace=$1
shift

get() { kubectl -n "$namespace" get "${@:2}" -o jsonpath="$1"; }
pod() { get "$2" pod "$1-0" --ignore-not-found; }

# pause waits before the next try, or gives up with the reason.
said=''
pause() {
	[ $SECONDS -lt 1200 ] || { echo "$1" >&2; exit 1; }
	[ "$1" = "$said" ] || echo "$1"
	said=$1
	sleep 0.5
}

# Each list has a space on both sides of each machine. The pods of the pending have yet to go, and the awaited must become ready.
pending=' ' awaited=' '
has() { [[ $1 = *" $2 "* ]]; }
gone() { pending=${pending/ $1 / } awaited+="$1 " SECONDS=0; }

# look lists the machines whose pods are ready and not on their way out.
look() {
	ready=" $(get '{range .items[*]}{.metadata.labels.blindlot/machine} {.status.conditions[?(@.type=="Ready")].status}{.metadata.deletionTimestamp}{"\n"}{end}' pods |
		sed -n 's/ True$//p' | tr '\n' ' ')"
}

# idle succeeds if a machine runs no server. One that is merely not ready may still serve, as a ledger replica with a full disk does.
idle() {
	local state pattern='^$|^(Pending|Failed|Succeeded)|"(waiting|terminated)":|Z$'
	state=$(pod "$1" '{.status.phase}{.status.containerStatuses[*].state}{.metadata.deletionTimestamp}') || exit
	[[ $state =~ $pattern ]]
}

# spared succeeds if each machine of a pending one's group is ready, or is pending too and still runs.
spared() {
	local group peers peer
	group=$(get '{.metadata.labels.blindlot/group}' statefulset "$1") || exit
	peers=$(get '{.items[*].metadata.name}' statefulsets -l "blindlot/group=$group") || exit
	for peer in $peers; do
		has "$ready" "$peer" || { has "$pending" "$peer" && ! idle "$peer"; } || return
	done
}

machines=${*:-$(get '{.items[*].metadata.name}' statefulsets -l app.kubernetes.io/name=blindlot)}
[ -n "$machines" ] || { echo "namespace $namespace has no machine of the chart" >&2; exit 1; }
for machine in $machines; do
	until read -r seen latest wanted <<<"$(get '0{.status.observedGeneration} 0{.metadata.generation} {.status.updateRevision}' statefulset "$machine")" &&
		[ "${latest:?no such machine: $machine}" = "$seen" ]; do
		pause "$machine: Kubernetes has not taken up the upgrade yet"
	done
	revision=$(pod "$machine" '{.metadata.labels.controller-revision-hash}')
	if [ -z "$revision" ] || { [ $# = 0 ] && [ "$revision" = "$wanted" ]; }; then
		awaited+="$machine " # An earlier run may have restarted it, so it must be ready before the next goes.
	else
		pending+="$machine "
	fi
done

# Readiness changes meanwhile, so each round looks again, and takes one step.
SECONDS=0
while [ "$pending$awaited" != '  ' ]; do
	look
	for machine in $awaited; do
		if has "$ready" "$machine"; then
			echo "$machine: ready"
			awaited=${awaited/ $machine / } SECONDS=0
		fi
	done
	for machine in $pending; do
		# The budget would refuse to evict it while another is not ready either, and its successor may need that one gone.
		if ! has "$ready" "$machine" && { idle "$machine" || spared "$machine"; }; then
			kubectl -n "$namespace" delete pod "$machine-0" --ignore-not-found --wait=false
			gone "$machine"
			continue 2
		fi
	done
	read -r machine _ <<<"$awaited$pending"
	eviction='{"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": "'$machine-0'"}}'
	if [ -z "$machine" ]; then
		break
	elif has "$awaited" "$machine"; then
		pause "$machine: not ready yet"
	elif ! has "$ready" "$machine"; then
		pause "$machine: cannot stop while another of its group is not ready"
	elif reply=$(kubectl create --raw "/api/v1/namespaces/$namespace/pods/$machine-0/eviction" -f - <<<"$eviction" 2>&1); then
		gone "$machine"
	else
		[[ $reply = *TooManyRequests* ]] || { echo "$reply" >&2; exit 1; }
		pause "$machine: cannot stop while another of its group is not ready"
	fi
done
