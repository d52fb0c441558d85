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
