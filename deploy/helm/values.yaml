# docs/guides/kubernetes.md is the guide. NAME below is the release's, with "-forkline" added unless it has that word.

image:
  repository: forkline # Build it from the Dockerfile, and push it to your registry.
  tag: "" # The chart's appVersion.
  pullPolicy: IfNotPresent
  pullSecrets: [] # Names.

# Secrets that you make. The chart only names them.
secrets:
  token: "" # NAME-token, with the key "token".
  workerToken: "" # NAME-worker-token, with the key "token".
  coordinatorTls: "" # NAME-coordinator-tls, with ca.crt, tls.crt and tls.key.
  workerTls: "" # NAME-worker-tls, with the same.

# Has cert-manager make and renew the last two, such as {kind: Issuer, name: forkline}. It must give a ca.crt.
issuer: {}

# Lets people sign in, as docs/guides/sign-in.md says, such as {issuer: https://id.example.com, audience: forkline, client_id: forkline}.
oidc: {}

# Where people reach the console, such as https://forkline.example.com. Links to workflows start with it.
publicUrl: ""

# What the coordinators need to back up to a bucket, and to restore from it. `forkline backups --to` then turns backups on.
bucket:
  # A Secret with the keys AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY. For a role instead, set coordinators.serviceAccountName.
  secret: ""
  region: ""
  endpoint: "" # For a server that is not AWS.

clusterDomain: cluster.local
region: ""
zone: "" # Each pod's label topology.kubernetes.io/zone, if it has one.

# The host:port of each coordinator of this cluster that another release runs, as in another region.
otherCoordinators: []

coordinators:
  count: 3
  witness: false
  # More fields of docs/reference/cluster.md, such as shards, replicas, history and disk_budget.
  config: {}
  # "required" gives each coordinator a machine to itself, and keeps the zones even. "preferred" also suits a laptop.
  spread: required
  # The pods keep their volumes and run no node, so that you can run `forkline restore` in them.
  idle: false
  storage:
    size: 40Gi # For the default disk_budget of 20GiB.
    className: "" # The default class.
  # The JVM sizes itself by the CPU request. A CPU limit would only pause it.
  resources:
    requests: {cpu: "4", memory: 8Gi}
    limits: {memory: 8Gi}
  terminationGracePeriodSeconds: 60
  javaOptions: ""
  env: []
  podAnnotations: {}
  nodeSelector: {}
  tolerations: []
  priorityClassName: ""
  serviceAccountName: ""

workers:
  count: 3
  # More fields of docs/reference/workers.md, such as link_local.
  config: {}
  # For each of Forkline's namespaces, a Secret whose keys are its tools' secrets, such as {default: tool-secrets}.
  toolSecrets: {}
  resources:
    requests: {cpu: "1", memory: 1Gi}
    limits: {memory: 1Gi}
  # Twice your longest tool timeout, plus 70. A worker that is killed sooner may leave writes in doubt.
  terminationGracePeriodSeconds: 130
  javaOptions: ""
  env: []
  podAnnotations: {}
  nodeSelector: {}
  tolerations: []
  priorityClassName: ""
  serviceAccountName: ""
