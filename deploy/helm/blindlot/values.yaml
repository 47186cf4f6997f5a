# docs/operations/kubernetes.md is the guide. Names, ports, zones and folders all come from the topology.

# The text of the fleet's topology file: --set-file topology=topology.json
topology: ""
# Whose machines to run: "operator", "relays", or a witness's name.
party: ""
# In a fleet with regions, the one that this cluster is in. A witness has none.
region: ""

# With its tag or digest. The relays' party runs the image blindlot-relay, and the others run blindlot.
image: ""
imagePullSecrets: []

# Writes the first state of a new fleet ("all") or of a list of machines, and does not start those. Give it with --set, never in a file.
create: []

# For each zone of the topology, its nodes' label topology.kubernetes.io/zone. Leave it empty if the names are the same.
zones: {}
nodeSelector: {}
tolerations: []

# How other servers reach each machine at its "host".
peers:
  # LoadBalancer, or Headless if every server outside the cluster can reach pods' addresses.
  type: LoadBalancer
  # The networks that may connect to a balancer.
  sourceRanges: []
  annotations: {}

# How anyone reaches a relay, an issuer or a witness at its "public_url".
public:
  annotations: {}
  # A Secret with tls.crt and tls.key, if the topology has "public_cert".
  certificateSecret: ""

# A new pod is not ready sooner than this, so the next of its group stays until balancers and DNS lead to the new one.
readyAfterSeconds: 60

# The namespace whose pods may read metrics and profiles, which have no authentication.
monitoringNamespace: monitoring

# Empty means the cluster's default. It must bind with WaitForFirstConsumer, so that each disk is made in its machine's zone.
storageClass: ""

# CPU is a request with no limit, since throttling would delay answers. Memory is both, which keeps keys out of swap.
resources:
  relay: {cpu: 2, memory: 4Gi, disk: 1Gi}
  gateway: {cpu: 2, memory: 4Gi, disk: 1Gi}
  issuer: {cpu: 2, memory: 2Gi, disk: 1Gi}
  ledger: {cpu: 2, memory: 12Gi, disk: 50Gi}
  log: {cpu: 2, memory: 2Gi, disk: 50Gi}
  witness: {cpu: 1, memory: 512Mi, disk: 5Gi}
