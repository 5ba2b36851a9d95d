# docs/containers.md has the steps. Process NAME, such as node-0, reads the Secret RELEASE-NAME.
image: sorrel:0.5.0

# The zone of each node, as given to `sorrel cluster create`. Set a removed node to null.
nodes:
  node-0: a
  node-1: b
  node-2: c

node:
  # The label of a Kubernetes node that holds its zone. With "", pods run in any zone.
  zoneLabel: topology.kubernetes.io/zone
  dataSize: 100Gi
  storageClassName: null
  # Set it if `create` wrote founders.toml, as it does for more than 48 nodes.
  hasFoundersFile: false
  resources:
    requests: { cpu: "2", memory: 2Gi }

gateway:
  # All replicas share this gateway's files.
  name: gateway-0
  # With null, an autoscaler decides.
  replicas: 2
  resources:
    requests: { cpu: "1", memory: 2Gi }
  service:
    type: LoadBalancer
    port: 443
    annotations: {}
