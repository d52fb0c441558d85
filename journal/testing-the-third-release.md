# Testing the fixes of the known wrong answers

A model that wrote none of the code read each merge, and tried it on real processes with a load script and a checker of its own.

## What it found

All ten were faults or gaps of the new fixes, and all were mended. It reran nine of them; the quotients were not rerun.

| Find | Fix that it was in |
| --- | --- |
| A DELETE still left with no filter, in five ways | Absent parameters |
| A sender with a slow clock lost a relapse's page | Firings as spans |
| `resolve` took an output that failed a sharer or a later request | The check of outputs |
| After one `apply`, an old workflow called the new path; twice, since the first mend was another inference | Retired runbooks |
| A renamed read ran before its write, and paged falsely | The same |
| A late try of `apply` undid a later one | `POST /apply` |
| A blip of all wall clocks and a later restart swallowed pages; after its mend, time stayed behind after a sleep | Time follows the clocks |
| Three comparisons of an integer quotient were silently false | Numbers and text |

## Its runs under faults

Thirteen runs had 900 to 2,600 workflows each, with kills, pauses, cuts, wiped disks, clock jumps, upgrades from 467f7b0b, changes of token and restores. None lost a step, or repeated or misdirected a write.
Eight exited 1 on softer rules. Calls came up to 0.6 s into a `Retry-After`, only in speculative mode, which fits hedges that were already at a worker. Calls bunched twice at a `max_rate`.
Its own rule was wrong about two notices. All of this was before the renames.

## The main job, on 78814024

`forkline demo` committed all 392 workflows as a serial run would. `forkline bench incident --share 0.02 --time-scale 0.25 --together --warmup 60 --measure 120 --workers 4` had no mismatch in 8,194 workflows a mode.
Guessing was 1.33 times shorter than `parallel` at p50, and **longer at p99** (0.90). That is one short run of a cold cluster, with 5,091 requests retried, and no baseline beside it.

## What is not done

| What | State |
| --- | --- |
| A lying worker on a real link, TLS, disk faults, five replicas | Not tried by it |
| The reviewers' cases | On 78814024, 58 of `causes`, `outside`, `record`, `replicas`, `storage` and `stress` ran, ten at a time. 56 held. One needs longer than the 330 s that it was given, and held alone. `storage/restore-twice` releases a restored cluster without keeping its tokens, which is now refused; it holds with that step added. Most others ran on earlier commits only, and a few of `disks`, `user` and `worker` perhaps not at all. |
| `known/founder-captures-workers` | It no longer reaches its starting state: see [changed tests](changed-tests.md). |
| `core/computed-step-stalls`, `core/condition-stops-shard` | Each failed at a load of 70 to 300, and held when it ran alone. |
| New simulator seeds | 16 of 1,080,000 failed: two bugs of the product, which are mended, and wrong checks. No batch ran after the last mend. |
| `RetryRules.patienceMillis`, `ReadRules.retriedFrom` | Each is looser under one fault, and no second reader has checked it. |
| `undelivered_notices`, `resolved_later` | No rule of the fault runs judges them. |
| A restore of a cluster whose time has a lead; the livelock at 380 workflows a second | Not run on real processes |
| Readiness took about 60 s once, after all coordinators were killed | Not traced |
| The cost of calls' seals, and of signatures with hundreds of workers | Not measured |

## After history files, pools, groups and growth

| Open | State |
| --- | --- |
| The tester's U4: after an upgrade and a growth, 18 workflows were unlisted or answered 410 | Probably the loss of large results that 3b2ca77e mended. One rerun was clean, but did not reach its restore. |
| Growth's copy takes a missing piece of an ended workflow for expiry, and keeps only its id | Not mended. It hides a store's bug, and should fail aloud. No test copies a large result. |
| Stalls of 5.1 to 5.9 s in 2 of 6 fault runs with growth, and of 7 s in one upgrade run | All on overloaded cores, and not traced. The default stays at 24 shards. |
| A fault run with a pool abandoned 2 of 83 jobs. Another run had seven `REAL_FAILURE` time-outs. | The same |
| One call during a `Retry-After`; a `Retry-After` that outlasts its tool's move to another pool | Each seen once by the tester |
| `resolve` takes a misfit inside a text, list or object that is built with a later value | [Mended](bugs/resolve-nested-misfit.md), but for a piece of a regular expression or of JSON. |
| History files: restore, expiry, a full budget and damage | Only their author has tried them, and the budget only on the store alone. |
| `prepare: all`, `share_for: fresh`, BoringSSL, stdio MCP, ticks, direct routing, late API connections, `never_guess` in the new planner | The tester has not tried them. |
| `RetryRules.patienceMillis` | Looser than the promise in seeds that are short of room. [Replaced](changed-tests.md). |
| The simulator's ending of a deposed leader before a growth | No second reader |
| Many new tests of the planner, the codec, the ticks, growth and preparing | Never seen to fail |
| A second crash serves within 5 s | One run took 4.5 s. On overloaded cores it took 9 to 28 s to be ready. |

## After undo, locks, checks, signals, labels, blocks and scouts

Two models that wrote none of the code found eight faults on real processes. Each was mended, and passed its finder's rerun. Neither found a loss of data.

| Find | Came with |
| --- | --- |
| A command that had run was failed as unstarted, so a shared key took effect three times. | Commands |
| nginx's cache gave a read its scout's reply, which paged wrongly. No GET is scouted now. | Scouts |
| The same through a guess that a write is skipped | 467f7b0b has it too. |
| A sharer failed on an output that a check had found. | `settle` |
| A `null` reached a shared key, which swallowed a page. | `include` |
| Retries stayed with a near worker that had no way to the tool. | Near workers |
| A split among seven coordinators sent needless `on_doubt` pages. | Subsets of workers |
| Some headers were sent twice. | The worker's own requests |

Of the first tester's 93 runs, 39 failed: 17 by its own harness or rules, 10 on those finds, 6 on small points, of which four are among the known issues, and 2 on a commit that could not start.
Two broke the checker's V60 because `--rest 1` left no demand, one had doubts after its only worker was cut off, and one lost a notice under a leader of 467f7b0b.

| Open | State |
| --- | --- |
| Fault seed 40001 had two doubts after only a coordinator's loss. | Overloaded cores. A worker's handshake timed out then, but the cause is not proved. |
| Fault seed 5201 with growth had 19 reads time out, and one upgrade run had two. Another upgrade run stalled for 5.1 s. A run of the checker broke V54 and V58. | Overloaded cores, and not traced |
| The checker has ten new promises and a growth. | Not run whole, nor with `--deadly` |
| The reviewers' cases | 103 of 184 ran, 58 of them before these features. Five found that [the examples could not be applied](bugs/examples-need-a-pool.md). `storage/restore-twice` broke, and is known to need `token keep`. Four of `operations` failed at a load of 250. On a calmer machine three of those held, as did the five; `restore-drops-history` did not end in the 100 s that it was given. |
| `PaceRules.hedgesAJoin` and `LockRules` | [Made strict again](changed-tests.md), like `PoolRules`. The tester has read all three. |
| Subsets that begin at the end of an upgrade; leaders by load; the console | No tester has tried them. |
| `HttpExchange.finish` may return a connection that is not reading to its pool. | From reading. It would cost one time-out. |
| Most new tests of the speed work, labels and shared heartbeats | Never seen to fail |

## The leads that were left

| Lead | Outcome |
| --- | --- |
| A POST that is redirected to a cached GET | [A wrong answer](bugs/scout-through-nginx.md), mended |
| Set-aside workflows with undo, locks or signals | [A lost notice, a missing index and an unasked write after a restore](bugs/parking.md), mended |
| Alerts with locks | Three new tests in `WebhookTest` held as the code was. |
| `lock: {key: input.site}` | `validate` warns, also of such a label or shared key. |
| A read's 404 waits for its hung scout | Kept. A tool may reject a copy of an open query with any 4xx, and then to fail would be wrong. |
| The features in `test` and `explain` | One runbook had a lock, labels, an include, a repeat, `at_once`, a command, undos, a signal and `on_end`. Three true tests passed, and three false ones failed. `explain` showed each but labels and `on_end`, which cost no time. |
| Blocks with shared keys and failures | `WrittenOutTest` now has both, and held. |
| "A runbook that uses none of the features costs no more CPU" | Not measured by itself, since the speed work landed between them. |
| Labels in the simulator | It has none, since no step reads them. The fault runs and the checker do. |
