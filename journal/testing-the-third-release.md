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
| `resolve` takes a misfit inside a text, list or object that is built with a later value | It fails aloud later. |
| History files: restore, expiry, a full budget and damage | Only their author has tried them, and the budget only on the store alone. |
| `prepare: all`, `share_for: fresh`, BoringSSL, stdio MCP, ticks, direct routing, late API connections, `never_guess` in the new planner | The tester has not tried them. |
| `RetryRules.patienceMillis` | Looser than the promise in seeds that are short of room |
| The simulator's ending of a deposed leader before a growth | No second reader |
| `PoolRules` times a later item of a serial `for_each` from its step's turn | A second reader found that looser than the promise. Two other gaps that it found, there and in `WriteStepRules`, are closed. |
| Many new tests of the planner, the codec, the ticks, growth and preparing | Never seen to fail |
| A second crash serves within 5 s | One run took 4.5 s. On overloaded cores it took 9 to 28 s to be ready. |
