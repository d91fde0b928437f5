# The image that you built from deploy/Containerfile, with its tag.
image: ""
imagePullSecrets: []

# A secret with the files of the `node` folder that `tallyhall credentials` makes.
credentialsSecret: tallyhall-credentials

# Each runs on a machine of its own. Drain and remove the last node before you lower this.
nodes: 3

# Spreads the nodes, and each range's replicas, over zones. It needs Kubernetes 1.35, which gives a
# pod its machine's zone. Turn it off if your machines have no zones.
zones: true

# Keeps boot notes on the machine's own tmpfs, so that a deleted pod can come back beside a dead
# node. Where a hostPath is forbidden, turn it off: a note then outlasts a crash, but not its pod.
bootNotesOnHost: true

cores: 4
memory: 8Gi
disk: 100Gi
storageClass: ""

# Further settings of a node, such as `retention-hours: 48`.
settings: {}

# A pod that backs the cluster up all the time.
backup:
  # A volume claim of your own, which outlives this release. Its storage should outlive the cluster's
  # too. Without one, no backups are taken.
  claim: ""
  # The folder on that volume. A restored cluster needs a new one.
  folder: first
  # A secret whose key `token` has an admin token.
  tokenSecret: tallyhall-backup
  everySeconds: 5
  cores: 2
  memory: 2Gi
  nodeSelector: {}

clusterDomain: cluster.local
nodeSelector: {}
tolerations: []
