# docs/kubernetes.md explains how to use these.

# The region that this release runs. One that `cluster.regions` does not list has only gateways.
region: ""
# How many nodes it has, if not as many as it began with. Each further one needs `onetrip node add`.
replicas: null

image: onetrip:0.7.0
imagePullSecrets: []
# Give each node a machine of its own, and a limit on its memory, by which it sizes its caches.
resources:
  requests: { cpu: "4", memory: 16Gi }
  limits: { memory: 16Gi }
storage:
  # It must honour fsync, and should be a local SSD.
  className: null
  size: 100Gi
nodeSelector: {}
tolerations: []
# Whether a region's nodes must be on different machines.
spreadOverMachines: true
# Write "[::]" for IPv6.
listenAddress: 0.0.0.0
service:
  type: ClusterIP
  annotations: {}

# Whether the nodes create the cluster by themselves, which they can only do until
# `cluster.bootstrapBefore`. Turn it off if you mean to fill them with `onetrip restore`.
bootstrap: true
# More lines for the nodes' config, from docs/configuration.md.
extraConfig: ""

# `onetrip init --kubernetes` writes the rest, which is the same for every region.
cluster:
  # Each has a `name`, its first number of `nodes`, and the `domain` under which its pods are found.
  regions: []
  shards: 256
  # In seconds since 1970.
  bootstrapBefore: 0
  # Each has a `name`, an `access` and a `password_hash`.
  users: []
tls:
  ca: ""
  certificate: ""
  key: ""
