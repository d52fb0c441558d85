# Deploying on Kubernetes

## The problem

A pod's life was acted out with plain processes, at 0.3. `init` was refused beside a running empty node, and still refused after that node had stopped. Each pod needed a config of its own.
The workers' token could only be made once the cluster ran. Certificates were read only at a start, so an issuer's renewal would have ended in an outage.

## Where each part meets the rest

Written before the code.

| | A restore | A growth | An upgrade | A hold | A deleted namespace |
| --- | --- | --- | --- | --- | --- |
| `init --address` | `restore` has written the founder's disk before it starts, so `init` finds a cluster. In the other order `restore` finds a used disk. A node that only ran empty must still take a restore. | It reads `shards` only when it founds. Coordinators that joined later are in no founder's list, but they dial it, so a node listens for a while before it says that it is empty. | A node of 0.3 with data names its cluster in its beats, which is enough. An empty one cannot be asked, and is refused by name. Nothing new is stored. | It changes nothing in a cluster, and it is no consent: an empty majority waits on, and so do its holds. | It never brings `default` back. |
| `${env:NAME}` | `--with` reads other machines' configs in this machine's environment. A wrong address then fails the plan's check on that machine. | `shards` may be a variable. | 0.3 refuses it in most fields, but takes it as the literal text of a `token`. Upgrade first. | Nothing. | Nothing. |
| `worker_token_file` | It is in the config and in no backup, so it needs no `token keep`. An old worker can therefore link at once: its calls' seals are under the old token, and count for nothing. | Nothing. | The handshake is that of the cluster's token, so a worker of 0.3 can use a secret. A coordinator of 0.3 refuses the field. | Holds are judged at the leader. | Such a worker belongs to none. |
| Certificates | No backup has them. | Nothing. | Local to a node. | Nothing. | Nothing. |
| The chart | Pods must be able to idle on their volumes, so that a person can run `restore`. No container may run it at a start: a lost volume would found a second cluster. | More pods lengthen every `coordinators` list, which restarts them in turn. | One pod at a time, each ready before the next. No hook runs. | It is in the cluster, and outlasts every pod. | Forkline's: its secrets stay mounted until the values drop them. Kubernetes's: every volume goes, and the pods of the next install wait for a person. |
