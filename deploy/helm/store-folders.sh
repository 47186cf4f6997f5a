#!/usr/bin/env bash
# Stores the folder of each of a party's servers as a Secret of the same name.
# Keys do not go through Helm, whose history would keep the retired ones.
set -euo pipefail
[ $# = 3 ] && [ -d "$3/machines" ] || { echo "usage: store-folders.sh NAMESPACE PARTY D, where provisioning has written D/machines" >&2; exit 2; }

stored=0
for folder in "$3"/machines/*/; do
	name=$(basename "$folder")
	role=$(<"$folder/role.env")
	case $role in
	ROLE=platform) continue ;;
	ROLE=relay) party=relays ;;
	ROLE=witness) party=$name ;;
	*) party=operator ;;
	esac
	[ "$party" = "$2" ] || continue
	# A server-side apply drops the files that provisioning has deleted, and leaves no copy in an annotation.
	kubectl create secret generic "$name" --from-file="$folder" --dry-run=client -o json | kubectl -n "$1" apply --server-side -f -
	stored=1
done
[ $stored = 1 ] || { echo "$3/machines holds no server of the party $2" >&2; exit 1; }
