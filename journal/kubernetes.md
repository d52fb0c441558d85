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

## Founding

| Option | Verdict |
| --- | --- |
| The command polls every node, and then orders one to found. | Not built. Its order may arrive late: after another run has founded, and the founder has lost its disk. |
| All found together in two phases, as `up` does offline. | Not built. It needs durable promises, and a way to take over from a run that died. One that is cut short leaves one founder beside two empty replicas, which is what a lost majority looks like. |
| A cluster id that follows from the token and the list. | Not built. Two foundings would then pass for one, and the disk of a lost cluster would overwrite its successor. |
| **The first address of the list founds alone, after a poll of its own.** | Chosen. Equal lists name one founder, so runs that overlap meet under one lock. Its poll and its write are in one life of one process. What follows is the spread that `init CONFIG` has always had, which asks for no consent. |

- The smallest *id* would be the more natural founder. But a node can come back under a smaller id between another's poll and its write, and both would found.
- Two founders need lists that were edited during the run, or two processes at one address. Neither cluster then serves, since a lone founder waits for every address in its list.
- A file marks a founding until its last group is written, and a start undoes one that has it. To finish it instead would found from a copy of the disk that was taken meanwhile. `init CONFIG` had no such guard.
- "Has heard of" lasts until the node's exit, and a node that was ever sent metadata keeps its format's label. A new node listens for 3 s before it calls itself empty. That is only a help: a member that is down, and in no list, cannot be heard.
- A mismatch is a 200 with `refused`. As a 409 after an earlier 503, the client would report that the first try may have taken effect, and exit with 5.

On real processes with 24 shards, three runs at once met a founder that was killed at five points, once with its disk wiped. A sixth round had no fault. Each ended with one cluster, ready 10 to 13 s after the last `init` began.
One worker ran through all six clusters, and each completed its workflows.

What is left: a founder that loses its disk during the spread leaves the others bound to a cluster that never served. `init` then changes nothing, as it must, and the operator empties every disk.

## The workers' secret

A worker's own token is two key pairs, so that no worker can pass for a coordinator ([worker-trust](worker-trust.md)). A plain secret cannot give that: whatever a worker can check with it, another can forge.
So it uses the cluster token's handshake, only as a listener and only for a peer that says it is a worker, and TLS does the rest. All secrets share one name, `(config)`. A name from a hash would let any reader of `status` test guesses.

A line with `#` is refused. It would otherwise be a secret that anyone can guess. Of the 50 ways in which a tool rewrote a config, a secrets' file and a certificate, none was misread, and 11 were refused with their cause.

## Certificates

| Option | Verdict |
| --- | --- |
| Swap the key and trust managers under one context, as reloading libraries do. | Not built. The context keeps its sessions, and a peer that resumes one is not checked against the new authority. |
| Watch the directory, or the files' times. | Not built. A kubelet swaps a link above the files. |
| **Compare the files' text every 5 s, and build new contexts.** | Chosen. |

The first rule was that `ca` must accept the new certificate. A worker whose certificate is from an authority for clients could then never be renewed. So the files are refused only for an objection that those in use did not have.
A coordinator's JVM also kept a name's address for 30 s, and a pod comes back at a new one. That is now 1 s.

## The chart

| Question | Choice |
| --- | --- |
| Who runs `init`? | A person. An install hook never runs under `--wait`, since no pod is ready before it. Tools that render the chart themselves take every sync for an install. |
| Who makes the secrets? | A person, or cert-manager. A chart's random values change whenever it is rendered with no cluster to look at. |
| A StatefulSet for each zone? | No. They would all roll at once. The zone comes from the pod's label, which needs Kubernetes 1.35. An init container could read it on older ones, but needs the right to read every node. |
| A CPU limit? | No. A throttled coordinator looks sick. With none the JVM would size itself for the whole machine, so it is told the request. |
| A restore? | `idle` pods, and a person. A rolling update out of `idle` would wait for ever for its first pod, so the guide uninstalls in between. |

## The test

Rendering the chart and rewriting its paths and ports would have tested the rewriting. Instead the real scheduler and controllers make and replace the pods, and a stand-in runs each under bubblewrap,
with the paths and ports of its spec, at a new address. Names come from the real EndpointSlices. The guide's own commands drive it. It takes about 4 minutes on 4 cores.

It has failed twice. After the restore it asked for a workflow that came after the backup. And in CI, the guide's first `status` came 4 s after the spread, and saw the election by which a leader was handed over.
A rollout's end does not mean that leaders have stopped moving, so the guide says so, and the test waits for `balanced`.

These were run once on the same rig, and are in no test:

| Run | Result |
| --- | --- |
| From three coordinators to four and back, under load | 330 workflows, and 330 pages |
| Three releases as three regions, one a witness, with one `init` | Ready, and `status` says that it survives the loss of each |
| cert-manager's schema for the Certificates, and the chart as Helm 3 renders it | Accepted |
