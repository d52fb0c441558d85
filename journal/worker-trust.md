# What a worker is trusted with

## The problem

One token was the links' secret, Raft's secret, the key of writes' digests and the API's root, and every worker held it. A node stated its own role.
A leader took any worker's result for any call, and call ids count upwards. So any machine that ran a worker could read every tenant's data, join
as a coordinator, or set another call's output.

## A worker's token

It must be revocable, so it is in the catalog. It must work again after a restore, under a new cluster token, so all that coordinators know of it is in the backup.

| Option | Why not, or why |
| --- | --- |
| Derive it from the cluster's token | No single one can be revoked, and each change of that token would need every worker. |
| A MAC under the hash that the catalog keeps | A backup would then open a link. |
| SCRAM's two keys | A backup opens no link, but every holder of the token can compute the coordinator's proof, and give the others orders. |
| The role in the certificate | There is no TLS on loopback, nothing revokes a certificate, and a pool's worker will have none. |
| **Two Ed25519 pairs** | The token has the worker's private key and the coordinators' public one, and the catalog has the other halves. Neither side can pass for the other. |

A backup does hold the coordinators' half. To use it off loopback one also needs a certificate for a coordinator's address. On loopback with no TLS, a local program that takes a
stopped coordinator's port can relay a handshake, as it always could.

- A signature costs far more than a MAC, and all workers dial a restarted coordinator at once. So it signs on a thread of its own, and not on those that carry its beats.
- A coordinator that has no catalog yet keeps the worker waiting. Had it refused, workers would come back up to a second after its shards had begun to adopt their calls.
- A coordinator whose catalog is stale admits by that copy. It starts no call meanwhile, and refusing would keep open writes' outcomes from it.
- A worker's id includes its token's name, the one part that is proved. Otherwise the holder of another token could claim its name and incarnation, and call its write unsent. A pool will be such a token, with ids of its own.

## Whom a report is about

A leader knows the worker of each call that it has open. Two kinds of report are about calls that it does not know: the reads that a new leader adopts, which are in no log, and the
success of a write whose attempt was written off.

| Option | Why not, or why |
| --- | --- |
| Log each read's worker | Reads would wait for replication, which they never do. |
| Adopt nothing | Every change of leader would repeat the open reads, and lose count of their places at tools. |
| Random ids | A new leader could not tell one from an invention. |
| **A seal in the id** | Two SipHash values under a key of the coordinators bind the id to its worker, and to its version and tool, or to its write. Workers only repeat ids, so they did not change. |

Calls from before format 4 have no seal. Afterwards such a write counts while the log names its sender, such a read is made again, and one that is open still counts at its tool.

## The key of digests

Coordinators derive it from their token with HMAC, and send it on each link ahead of any order. So it is in no backup, changes with that token, and reveals nothing of it.

- Putting it into the worker's token was not chosen: two tokens made across a change of the cluster's would differ, and a revoked worker would keep a key that nothing replaces.
- From format 4 on, workers that still hold the cluster's token use it too. That is why they can be replaced under load with no doubt.
- Format 3 keyed a digest by the token itself, which cannot be handed on. A resend by such a worker renews the digest under the new key. One that is first due after they have all gone is in doubt, and the changelog says to let those leave.

On real processes, three coordinators and three workers of 467f7b0b were upgraded in turn, and the workers then given their own token, under 30 workflows a second. Each had a page with a secret
that was refused twice, and a write that cannot be repeated. None of 2,492 was in doubt, and none was repeated. That is 1 run; [F25](bugs/F25.md) has the one before it, which failed.

## `up`

It asks the running cluster for the token, and only then starts the workers. Putting one into the founding catalog would have started them sooner, but would have needed other paths for a directory
of the last release, a restore and a revoked token. This one covers all four.

## Not yet

Every worker still gets every namespace's calls, and is believed about the time, terms and exits. Pools must take those away.
