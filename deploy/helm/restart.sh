#!/usr/bin/env bash
# Restarts the named machines, or else all whose pods are out of date, one at a time and within their disruption budgets.
# Those that are not ready all go first.
# It stops at the first that is not ready in 20 minutes, and may be run again.
set -euo pipefail
[ $# -ge 1 ] || { echo "usage: restart.sh NAMESPACE [MACHINE...]" >&2; exit 2; }
namespace=$1
shift

get() { kubectl -n "$namespace" get "${@:2}" -o jsonpath="$1"; }

# pause waits before the next try, or gives up with the reason.
pause() {
	[ $SECONDS -lt 1200 ] || { echo "$machine: $1" >&2; exit 1; }
	[ "$1" = "$said" ] || echo "$machine: $1"
	said=$1
	sleep 0.5
}

# state prints a pod's ID, and True if it is ready.
state() { get '{.metadata.uid} {.status.conditions[?(@.type=="Ready")].status}' pod "$machine-0" --ignore-not-found; }

# Each item is a machine, a colon, and the ID of its pod if that must go.
# One that is up to date is listed too: an earlier run may have restarted it, so it must be ready before the next goes.
broken='' others=''
machines=${*:-$(get '{.items[*].metadata.name}' statefulsets -l app.kubernetes.io/name=blindlot)}
for machine in $machines; do
	SECONDS=0 said=''
	until read -r seen latest wanted <<<"$(get '0{.status.observedGeneration} 0{.metadata.generation} {.status.updateRevision}' statefulset "$machine")" &&
		[ "${latest:?no such machine: $machine}" = "$seen" ]; do
		pause "Kubernetes has not taken up the upgrade yet"
	done
	old=$(state)
	revision=$(get '{.metadata.labels.controller-revision-hash}' pod "$machine-0" --ignore-not-found)
	if [ -z "$old" ] || { [ $# = 0 ] && [ "$revision" = "$wanted" ]; }; then
		others+=" $machine:"
	elif [ "${old#* }" = True ]; then
		others+=" $machine:${old% *}"
	else
		# It serves nothing, and uses up its group's budget. Its successor may need the other broken ones gone to become ready.
		kubectl -n "$namespace" delete pod "$machine-0" --ignore-not-found
		broken+=" $machine:"
	fi
done

for item in $broken $others; do
	SECONDS=0 said='' machine=${item%:*} old=${item#*:}
	pod=$machine-0
	if [ -n "$old" ]; then
		eviction='{"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": "'$pod'"}}'
		until reply=$(kubectl create --raw "/api/v1/namespaces/$namespace/pods/$pod/eviction" -f - <<<"$eviction" 2>&1); do
			[[ $reply = *TooManyRequests* ]] || { echo "$reply" >&2; exit 1; }
			pause "cannot stop while another of its group is not ready"
		done
	fi
	until new=$(state) && [ "${new% *}" != "$old" ] && [ "${new#* }" = True ]; do
		pause "not ready yet"
	done
	echo "$machine: ready"
done
