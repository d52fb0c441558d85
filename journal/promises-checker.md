# The promises checker in the repository

Models that had not written the product made the checker in `rigs/checker` and its list of promises from the documents. Others mended it as the product changed.
A further model, which wrote none of those mends, read each against its promise before it was taken in.

| Mend | Verdict |
| --- | --- |
| V101 accepts an ended workflow's doubt about a shared key. | As strict: the step, its row and the item must all fit. |
| V108 compares times as times, not as text. | Right. |
| V54 leaves out a pause of the worker, as `timeout` now does. | Tightened: two pauses of one worker that overlap counted twice. |
| V89 excuses a gap beyond the longest backoff, during a fault. | As strict as today's `retry_for`, which the cluster's own delays extend. It needed one more mend, below. |
| A record is saved one item to a line, since a whole run's passed Node's longest string and was lost. | No rule changes. |
| An upgrade must reach format 3. | Stricter. |

An epilogue that threw used to leave the run green, and now fails it.

## V89 across an outage

A tester's run on a starved machine failed V89 in 6 cases of 207, all across one outage of 30 s. The rig was at fault. It took the backoff to go on growing, to 10 s, and so excused
none of the later delays. The record has gaps of a second or less after the outage, so the new leader had begun its backoff afresh. The rule now follows that where a gap proves it, the record
passes V89, and the forgery is still caught.

A forged second series of 15 s across that outage passes, as it did before this mend, since the rule allows 5 s and two attempts. Allowing one attempt caught it, but also accused a real case
whose last failure came as its leader was killed, and whose pause so did not count. That was taken back. `InheritedRetriesTest` holds the product to the exact time.

## What CI runs

A run on a cluster takes over a minute at its shortest, and its rules about time fail on a starved machine. So CI judges and forges a saved record, in about 10 s.
That cannot show that the rig still drives today's API. The code is linted, but unlike the console's it has no types.

## Runs

All had two cores of a shared machine, whose load was over 200 during the first three.

| Seed | Cluster | Result |
| --- | --- | --- |
| 2901 | Three coordinators, one killed | Starved from the start, with submissions taking 10 s. V54, V73, V77, V78, V89 and V132 failed, which are all about time. |
| 2902 | One coordinator, no fault, every scene | V73 failed: two jobs were first polled 10 s after their submit, and so cancelled late. |
| 2903 | The same, with four scenes | No violation. This is the saved record. |
| 2904 | One coordinator, killed, to try the episodes after their move to a file | V77 failed, as it must with no majority left. |

A tester ran two more at 08910d2d, on nine cores of that machine.

| Seed | Cluster | Result |
| --- | --- | --- |
| 150915 | Four coordinators, `--deadly`, all 53 episodes | No verdict, since the record was too long to save. Every episode healed. The guard against forgotten members fired once, probably by [F111](bugs/F111.md). |
| 150916 | Five coordinators and replicas, `--deadly`, seven episodes and every epilogue | 125 rules passed, and 12 had no case. V54 failed once, just after the cold start ([P1](bugs/P1.md)), and V89 by the rig's fault. |

The first whole run with a verdict was seed 3001 at 1bf9268b: three coordinators, `--deadly`, every episode and epilogue, on nine cores beside CI. Of its rules, 124 passed, 5 had no case and 10 failed. None that failed is about a lost workflow or a repeated write.

| Rule | Violations | Cause |
| --- | --- | --- |
| V23; V55; V70 | 1; 4; 2 | The product: [F407](bugs/F407.md), [F406](bugs/F406.md) and [F408](bugs/F408.md) |
| V51 | 1 | Probably the rig. It repeats a definition without `Forkline-Request`, and a try that had timed out seems to have landed late. That sequence was reproduced, and holds with the header. |
| V58 | 1 | Probably a cold worker, which sent a write 2.7 s late. Not reproduced. |
| V54, V73, V89, V130, V132 | 2, 4, 7, 3, 77 | Not traced. All are about time, and the rig's own clients lagged by up to 23 s. |

A tester ran seed 4001 at adc051bf: four coordinators, `--deadly`, 47 of 53 episodes and every epilogue, on nine cores that it filled. The rig then sent `Forkline-Request`, and V51 passed.
Of the rules, 132 passed, 3 had no case and 4 failed. None that failed is about a lost workflow or a repeated write.

| Rule | Violations | Cause |
| --- | --- | --- |
| V54 | 3 | The product: a cold, busy worker stretches time-outs ([P1](bugs/P1.md)). |
| V55 | 1 | Probably the rig, which allows only for a pause of the worker that got the 429. |
| V89 | 2 | The rig, which charges a whole backoff where less of `retry_for` was left. |
| V132 | 5; 3 | The rig, for a node that took over 15 s to listen. The product, whose 503s took up to 14 s after every coordinator had restarted; that was not reproduced. |

Seed 4002 had no faults. V54 and V73 failed once each in its first seconds, for P1's reason, and 117 rules passed.
One lead is not followed: in seed 4001, a node that was a minute old refused submissions for about 5 s as if its 1,200 MB of heap were full. V133 excused that, since the refusals made the cluster look unwell.

## Five coordinators

A tester made four runs at 661c5247, on a busy machine whose clock jumped twice. None showed a lost workflow, a wrong commit or a repeated write. R110 had no case.

| Seed | Run | Result |
| --- | --- | --- |
| 5001 | Five coordinators, on starved cores | Stopped at episode 9, not balanced in two minutes. V46, V54, V73, V77, V78, V89 and V132 failed. |
| 5002 | The same with less load: 27 episodes and every epilogue | V46 and V125 failed before a jump of the clock, since the rig reads its epoch once. V73 and V132 failed in a stall of the machine, as did one case of V89. Its other four had 12 to 18 s of retries around an outage, against 15. |
| 5003 | Clean restarts | No violation |
| 5004 | An upgrade from the first release | No violation |

## The third release

A tester added R162 to R178 from the contract and the manual: groups, pools, commands, `apply`, versions and resolved alerts. CI sees 14 of their 15 rules fail on a forged record. V183's forgery has not been run.

| Seed | Commit | Run, with `--deadly` and a growth | Result |
| --- | --- | --- | --- |
| 4102 | fc4d833a | Four coordinators, all 55 episodes that fit them, and every epilogue | V29 and V174 failed twice each, by the rules' faults. The record passes the mended rules. |
| 4201, 4202 | ead43d26 | Five replicas each, side by side on ten cores, to share the episodes out | That starved them. Both ended early on V78, after 11 episodes in all, and V58 failed once. |

In those two, coordinators called themselves starved in turn, so the cluster was never `balanced`. V58's excess was a tenth of a call, in a bunch that followed 1.2 s with none.
That fits the documented delay at a worker, which is not proved. No rule about a loss, a wrong commit or a repeated write failed.

| Mend | Why |
| --- | --- |
| V29 leaves out `undelivered_notices` and `resolved_later`. | The promises let those change after the end. |
| V174 accepts the undoing of a failure that a plain cancel has stopped. | The contract says so. At most one undo may take effect after the cancel. |
| The last rest lasts until a burst has begun. | V60, which is unchanged, had no demand to judge after `--rest 1`. |
| An upgrade must reach format 4. | Stricter. |

Another model read the first two, and had V174 date a cancel whose own answer was lost.
