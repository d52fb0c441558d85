# Sign-in, grants and the audit of acts

A platform team's trial needed two proxies and a hand-kept map of tokens for company sign-in. Whoever deployed runbooks could also approve.
No token expired. The audit trail had no approval, cancel or start, whose names went with the history after seven days.

## Where the parts meet the rest

Written before the code.

| | Grants | Tokens that expire | Acts in the audit trail |
| --- | --- | --- | --- |
| A restore | They wait for `token keep`, as tokens do: a backup cannot know what was taken back. | The time is absolute, so one that expired after the backup stays dead. | They are in the shards' stores, so a backup has exactly the acts whose effects it has. |
| A growth | Not touched: they are in the catalog. | The same. | Each must be listed once, before, during and after it. |
| An upgrade | Refused until format 6. Till then a person has no grant, and gets 403. | `expires` and `deploy` are refused until format 6. | None is recorded until format 6, since a replica of 0.3 could not read the fact. |
| A hold | A person is bound as a token with the grant's role and scope would be. Every hold binds `deploy`. | A hold outlasts the token that set it, as after a revocation. | A held cluster still takes approvals and cancels, and lists them. |
| A deleted namespace | They go with its tokens. | The same. | They stay in the cluster's trail, like its other entries. |

A JWT has no state in Forkline, so it meets none of these.

## Choices

Nothing here is on a step's path, and nothing was timed. The options were weighed, and only the chosen ones were built.

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| Where a grant is kept | As a row of the token table, under a key that no hash can equal. Revocation, a restore's wait, a namespace's deletion and the bound all came with it. | A table of its own would repeat each of those rules. |
| What a person's command rests on | It names the strongest grant, so the metadata leader refuses one that outlived that grant, and knows whether a hold is a tenant's. | The name alone: a person is in no table. |
| Who speaks OAuth | The coordinator, with Nimbus. The client keeps `state` and the PKCE verifier, so any coordinator can finish a sign-in. | The browser would need CORS at the issuer, a wider content security policy, and OAuth written by hand, since the console has no build step. |
| When keys are fetched | By a thread, every 30 s and after a bad signature, at most once a second. The first JWT with a new key may get one 401. | Nimbus's caching source fetches inside the request, which would block an event loop while the issuer is down. |
| Where an act is kept | As a fact in the batch of its effect, in that shard's store. | A note in the catalog, as bulk actions write, is lost if the node dies between the two, and would put every cancel through one Raft group. |
| An act in a growth | It stays with the parent, which never goes away, and the listing asks every shard. | A copy to the child would need care for doubles, and gain nothing. |
| The bound on acts | For each kind in each namespace, so that a robot's cancels push out no approval. A second bound covers the shard. | One ring would let any tenant erase the others' trail. Over twenty full lists in one shard can still do that. |

## Left out

- Refresh tokens and the device flow. A sign-in ends with its JWT.
- A page of the console for the trail or for grants.
- The trail has no entry for a refused request.

## What was run

- `SignInTest` signs in at `oidc-provider` in Chromium, for the console and for `forkline login`. No other issuer was tried, and none over TLS.
  An access token as the bearer was tried only against a stand-in.
- The checker's rule V240 held in 199 cases, in one run with kills, a pause, a wiped disk, a growth and a restart of all coordinators.
- Once, by hand: an upgrade from 0.3 node by node, a worker whose token expired, and a restore with a grant and an act.
