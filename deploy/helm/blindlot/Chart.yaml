apiVersion: v2
name: blindlot
description: One party's Blindlot servers, as the fleet's topology file describes them
version: 0.1.0
# A balancer with both TCP and UDP ports needs 1.26.
kubeVersion: ">=1.26.0-0"
