#!/usr/bin/env bash
# Restarts the named machines, or else all whose pods are out of date, one at a time and within their disruption budgets.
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

machines=${*:-$(get '{.items[*].metadata.name}' statefulsets -l app.kubernetes.io/name=blindlot)}
for machine in $machines; do
	SECONDS=0 said='' pod=$machine-0
	until [ "$(get '{.status.observedGeneration}' statefulset "$machine")" = "$(get '{.metadata.generation}' statefulset "$machine")" ]; do
		pause "Kubernetes has not taken up the upgrade yet"
	done
	wanted=$(get '{.status.updateRevision}' statefulset "$machine")
	old=$(get '{.metadata.uid} {.metadata.labels.controller-revision-hash}' pod "$pod")
	if [ $# = 0 ] && [ "${old#* }" = "$wanted" ]; then
		old='' # An earlier run may have restarted it, so it too must be ready before the next goes.
	else
		eviction='{"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": "'$pod'"}}'
		until reply=$(kubectl create --raw "/api/v1/namespaces/$namespace/pods/$pod/eviction" -f - <<<"$eviction" 2>&1); do
			[[ $reply = *TooManyRequests* ]] || { echo "$reply" >&2; exit 1; }
			pause "cannot stop while another of its group is not ready"
		done
	fi
	until new=$(get '{.metadata.uid} {.status.conditions[?(@.type=="Ready")].status}' pod "$pod" --ignore-not-found) &&
		[ "${new% *}" != "${old% *}" ] && [ "${new#* }" = True ]; do
		pause "not ready yet"
	done
	echo "$machine: ready"
done
