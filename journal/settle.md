# Doubts that settle themselves

## The problem

One lost machine of workers at peak left about 800 workflows waiting for a person. In a smaller run, all 11 such writes had reached their tool, and the person's only work was to look each up.

## Where the check runs

| Option | Verdict, by reasoning |
| --- | --- |
| As a read of the step's turn | A notice has no turn, and outlives its workflow. Each kind of turn would need its own copy. |
| As calls of `WriteDriver`'s own | A second implementation of limits, pauses, pools, seals and jobs. |
| A stage of the write, `Checking`, and beside it a `WriteSearch` that runs a one-step serial runbook | Chosen. Every user of a write sees only that it is still under way, so cancels, deadlines, sharers, groups and notices needed no change. |

The search's calls have the same name under every leader, so a new leader adopts the open one and makes no second.

## Rulings

| It meets | Ruling |
| --- | --- |
| A cancel, a deadline | They wait, as for an open attempt. A write that is found is shown. |
| A hold | It holds writes. The check goes on. |
| A resume | No workflow fails while it is checked, so there is nothing to inherit. |
| A sender's late report | It counts as in a doubt. "Never sent" from that worker is proof, so the write then leaves. The check itself never sends. A doubt that has been shown is not checked again, unless a new attempt has left. |
| A shared key | The holder checks, and the receipt carries `settled_by`. The window runs from the last moment at which the write can have arrived. |
| A sharer that cannot use the output | That is no find. At first only its runbook was tried, and [a waiting sharer failed](bugs/found-output-fails-sharer.md). |
| A dry run | It sends no write. |
| A restore | Never checked, even if the backup has it in `Checking`. |
| An upgrade | The syntax gets 503 until format 6. |
| Growth, a change of leader | `Checking` has no time. The next leader gives it the whole `for`, since a logged end could pass during the very outage that caused the doubt. |
| The end of `for` | An open call is dropped. To wait for it would make a `for` of 2 s last the read's `timeout`. |
| A redefined read | The order pins it. With a renamed filter, `size(found) > 0` would otherwise find anybody's write. For the same reason, a check whose tool drops an argument is refused. |
| A pool with no worker | Its time runs, since a pool can be away for days. That of the cluster's own workers does not. |

## Measured

`forkline bench incident --modes speculative --settle --kill-worker ...` kills the busiest worker process, and calls it a mismatch if a write that arrived stays in doubt, or takes effect twice.

| Load | Kills | Checked | Found by the check | Left for a person, none of which arrived | Mismatches |
| --- | --- | --- | --- | --- | --- |
| 60 a second, seed 5101, on 4 shared cores | 2 of 4 | 2,149 | 48 | 2 | 0 |

The first run failed, with 53 writes that had arrived and waited. The benchmark's tool had stored the `Idempotency-Key` header with its quotes, and `idempotency_key` has none. The docs said so at first. Now the search finds either form:

| Option | Verdict |
| --- | --- |
| Send the header bare | It breaks the contract, and tools that parse it. |
| Always ask for both | In a query such as `key="${{ args.key }}"`, the quotes give `key=""…""`, which could match another write. |
| Alternate the forms, one a second | A tool that stores the bare key would be asked half as often. |
| Ask for the quoted key right after each bare miss, if the header is the key's only carrier and the key stays a value of its own. Judge a reply that holds the quoted key with that form too. | Chosen. Such a check makes up to two calls a second. |

The first run on a real Alertmanager failed too. All workers were dead for most of `for`, and were back just before its end, which was the only moment at which the search looked for an excuse. It now looks every second.
