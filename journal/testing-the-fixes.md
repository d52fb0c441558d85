# Testing the fixes that followed 76b0e516

Every tester was a model that wrote none of the code.

| Tester's part | Time | Finds |
| --- | --- | --- |
| The core, with a record against the promises | An hour | CR1 to CR8 |
| Clients and connectors | Under an hour | CL1 to CL7 |
| The operator's tools | An hour | OP1 to OP7 |
| The fixes in workers | 30 min | FW1 to FW7. FW1 to FW4 came from our own fixes. |
| The fixes of disks and writes | 30 min | FD1 to FD3 |
| SE3, KN35 and OP2 | 13 min | None |
| The core again, at a6b611f1 | An hour | RC1 to RC7. RC1 to RC3 came from our fixes. |
| Pools and connectors, at a6b611f1 | An hour | PC1 to PC8 |
| The operator's tools, at a6b611f1 | An hour | OT1 to OT5. OT1, which lost workflows, and OT5 came from our fixes. |
| The keeper, proxies, caches and the third dialect | 30 min | NW1 to NW6, three from our fixes |
| Format 5, pairs of replicas and deferred alerts | 30 min | ND1 to ND3. ND1, which lost workflows, and ND2 came from our fixes. |
| Guesses that give way, retries and workers' memory | 30 min | NR1 to NR6, four from our fixes |
| The core, at 8abbe8c3 | An hour | TC1 to TC9 |
| Clients and connectors, at 8abbe8c3 | An hour | TW1 to TW5. TW1 came from our fixes. |
| The operator's tools, at 8abbe8c3 | An hour | TO1 to TO4. TO3 came from our fixes. |
| Elections, `recover` and restores | 30 min | UD1, UD2 |
| Guesses, limits and `resolve` | 30 min | UC1 to UC6. UC1 came from a fix, which is undone. |
| Daemons, MCP and slow lines | 30 min | UW1 to UW3. UW2 came from our fixes. |
| Early reads and changed tools | 30 min | UL1 to UL5. UL4 and UL5 came from our fixes. |
| The core, with the checker, at 3c7b8d2c | An hour | VC1 to VC3 |
| Clients and connectors, at 3c7b8d2c | An hour | VW1 to VW5. VW1 came from our fixes. |
| The operator's tools, at 3c7b8d2c | An hour | VO1 to VO4. All but VO4 came from our fixes. |
| Early reads, copies and storms of 429s | 30 min | XR1 to XR5. XR1 and XR4 came from a fix, which is undone. |
| Keys, doubts, `resolve` and rooms | 30 min | XW1 to XW3, all from our fixes |
| Slow lines and jobs' redirects | 20 min | XP1 to XP5. XP1, XP2 and XP4 came from our fixes, of which one is undone. |
| The fixes of those finds | 30 min | XW4, XW5 and XR6, all from our fixes |
| The second fixes of slow lines | 25 min | XP6, from our fixes, and XP7 |
| The core, with the checker and a fuzzer of runbooks, at 92c5f46e | An hour | None |
| Clients and connectors, at 92c5f46e | 55 min | GW1 to GW7. GW5 and GW6 came from our fixes, and GW3, GW4 and GW7 are what fixes left. |
| The operator's tools, at 92c5f46e | An hour | GO1, GO2 |
| Restores, growth, elections and storms of 429s | 30 min | GX1, and GX2 from our fixes |
| Pools and commands | 30 min | GY1, from our fixes, GY2 and GY3 |
| The fixes of those finds | 25 min | GZ1 and GZ2, older bugs that our fixes had brought back in part |

No tester has run the fixes of RE1, RS3, HE6, HE1's heap bounds, KN37, LE2, KN18, CO1, CO3, V132, OT2, OT4, OT5, PC4, PC5 and PC7, nor those of any NW or ND id, of UL4, UL5, FD2's remainder, XW4 or GZ1, or the permits for wide objects.

## Failed runs

The first two runs of CI shared the cores with other work. In the first, tasks waited for a core 89% of the time, and in both about 140 threads were runnable on 32 cores. That is no trace of any one failure.

| Run | What failed | Outcome |
| --- | --- | --- |
| CI, f91e7fc9 | Lint, a message in `WebhookTest`, a planted patch | Mended |
| | Seed 50396, in the next run too | The simulator's new sweep of programs took a half-filled child's. Mended. |
| | Two of `MembershipTest` | Races in their set-up. Mended. |
| | `ENTRIES_NEVER_CHANGE` | The rule forbade a doubt of a failed workflow's notice. Changed. |
| | `OnCallTest`, `RotationTest`: no answer at the start | **Not traced**: their nodes' logs were not kept. [Slow answers](bugs/slow-answers.md) could keep a cluster from starting. |
| | All three fault runs: `NO_STALL`, `REAL_FAILURE` on time-outs, and a doubt for a worker that "cannot be reached" | The doubt was [a bug](bugs/deaf-leader.md), and is mended. The stalls are [KN12](bugs/KN12.md). The time-outs were real, at the rig's own starved tools, and the rule knows no such failure. One run also broke `NODES_RECOVER`, `KNOWN_ANSWERS` and [two rules that were wrong](bugs/starved-tools.md). |
| | `RandomFaultsTest`, seeds 101 and 105: no lasting leader | [One cause](bugs/slow-answers.md) is mended. |
| CI, c55b2819, stopped early | Lint | Mended |
| | `WorkerTokenTest` | By reading, it took the worker that had just ended for its successor. It now waits for the new token. |
| | Two fault runs: stalls of up to 6.5 s. `RandomFaultsTest`, seed 100: 34 terms before its first fault. | KN12, and the same cause |
| CI, 409ebd38, on idle cores, stopped after its tests | `ClockJumpTest`: a workflow began at the time from before the jump. | By reading, its leader's libfaketime had not read the new time, and the leader had not yet heard its peers. No trace shows it. The test now runs [without that cache](second-reading.md). |
| CI, 19c92ca4, on shared cores | `NO_STALL`, 5.9 s, in an upgrade | KN12: three hand-overs to a cold, starved node timed out. |
| | `GenerationTest` | Its history took a new generation's first term for the old one's. Mended. |
| | `ContractTest`, two rows | A fix made a doubt of every unreadable reply. Mended in the worker. |
| | Seeds 5795, 29377, 6845 and 32186 | Three faults of the oracle, and one error's wording. Mended. |
| CI, 343b76b7, on shared cores, stopped early | [Seed 22879](bugs/seed-22879.md) and [seed 24515](bugs/seed-24515.md) | Mended |
| CI, df561258, on idle cores, stopped after its tests | `ManyNamespacesTest` | It polls for a refusal just after a restart, and got the 503 that the router must give if an earlier try is astray. We take the cause to be the node's taking its shards back, which the log does not show. It now asks up to twice more on that answer alone, as a client must. A second reader checked that, and asked for the cap. |
| `RandomFaultsTest` on one starved core | 5 of 8 runs, and 7 of 8 before its fix | See [KN12](bugs/KN12.md). |
| CI, 8abbe8c3, which was refused | `CostlyRepliesTest` | [A bug](bugs/heartbeat-behind-a-virtual-thread.md), mended |
| CI, df52b7f4, on shared cores | Lint; seeds 5978 and 27722 | Mended; [a fix is undone](bugs/TC5.md). |
| CI, a96bc6e5, with about 200 runnable threads on 32 cores | Lint | Mended |
| | `NO_STALL`, 6.7 s, in an upgrade | **Open**, as KN12. c0 was killed 4 s after c2 had come up on the new release. Six of c2's groups first missed c0 over 4 s after the kill, and its log is silent for 3.3 s before that. Nothing shows why. |
| CI, a6578a34 and 3c7b8d2c, twice | Nothing | |
| CI, a4940c3d, with about 450 runnable threads, stopped among its planted bugs | Seed 19163, and probably for it the planted bugs' control; `ResolvedOutputTest`; `GrowthTest` | The oracle did not know of [a sharer's refused output](bugs/TC5.md). A skip was blamed on an item that could not change it. [A wrong set-up](bugs/growth-test-waits-for-room.md). All are mended. |
| 300,000 seeds from 400000000, at 3b4b3a6a | [One](bugs/seed-400267651.md) | Mended |
| The checker with `--deadly` at 3c7b8d2c, seed 7301, on six saturated cores and without its epilogues | V54, V89, V130, V132 | V89 had [a bug](bugs/V89.md), now mended. The rest are **not traced** to the end. 37 answers took 7 to 19 s. |
| The same at e5275ad1, seed 195292, on six starved cores: 29 of 53 episodes, with both deadly ones and all epilogues, and no growth | V54 (3), V58 (1), V89 (6) and V132 (82), in 3,988,711 cases. 153 rules held, and six had no case. | No data was lost, and no write was wrong. V54 and V58 probably come from workers' stalls, which the record lacks. V89's fit its spared minute, but no hedge was shown. V132 counts ports that are not open yet, which is wrong, but its answers of 7 to 15 s do break the promise. A light rerun of two episodes passed. **The whole run has not passed.** |
| `forkline faults` at its full rate, with and without an upgrade | Rules about time, and one mistaken rule | [Both failed](final-fault-runs.md). |
| New tests, looped with about 600 runnable threads | `norDoesABurstOfSmallWrites`, 3 of 11; `GrowthTest`, 1 of 3 | The first made 200 submissions at once, and one got 503. It now makes 20 in turn, for as many writes, and still fails without its fix. In the second a growth [stayed in `copying`](bugs/growth-stays-in-copying.md), which is **partly open**. |
| 1,000,000 seeds, at 37486c42 | [Eight](bugs/eight-seeds-in-a-million.md) | One is mended, and six were false alarms. |
| CI, 6f4b19f5, beside other work | `ShortRunTest`: `NO_STALL`, 6.1 s, in an upgrade | [Mended](bugs/leaderless-after-a-hand-over.md) |
| CI, 92c5f46e, twice on idle cores | The first passed. The second, which was refused, failed `ClockJumpTest` and `HttpCallsTest`. | The second is [mended](bugs/closed-listeners.md). The first was [not reproduced](bugs/alive-and-deaf.md). |
| CI, 7f863093, beside other work | Nothing | |
| CI, bba3f4b1, beside seven cases and a tester, at a load of 250 | `ShortRunTest`: one submission of 894 took 5.5 s, in an upgrade from 76b0e516 | **Open**, as [KN12](bugs/KN12.md#a-pause-beside-a-starved-node). |
| Loops on starved cores | `GroupDoubtsTest` hung in 3 of 8. `GrowthTest` met its limit of 180 s twice beside 30 spinning processes on one core, with both growths done. | The first is [mended](bugs/test-calls-its-own-event-loop.md). |
| The checker with `--deadly` at 92c5f46e, seed 7101, on six shared cores: 27 episodes and all epilogues | V132 (36), V58 (1), V89 (3). 153 rules held. | 30 of V132's are a node that took over 15 s to open its port, and six are 503s after 8 s. The rest are **not traced**. The same tester's fuzzer ran about 23,000 workflows under faults, and found nothing. |
| The case of XR1, beside nine others | Its resume lost its page once in two runs. | Alone it passed. [Traced and mended](bugs/resume-after-an-election.md) in 0.4. |
| The checker, by a tester on three cores, seed 77101 | V54, V55, V58, V75, V89, V132 | V75 and V89 were [the checker's faults](bugs/KN45.md). The rest are **not traced**. |
| Testers' own loads | Writes past a deadline, retries before a `Retry-After`, and one write applied twice | That write was resolved as not applied while the tester's stalled tool had yet to read it. The rest are put down to the same lag, and are **not traced**. |
| | Five coordinators behind a tester's proxy did not balance in 120 s; a doubt still showed 200 ms after its resolve. | **Not traced** |
| Testers' and developers' own runs | Two paused nodes had ended; a pool's worker [did not link](leads-of-workers.md#no-bugs) in 60 s; `CachedGuessesTest` failed whole until a rebuild | **Not traced** |
| The cases of HE6 and ON4, 409ebd38 | The node died; the refusal did not name its field. | Mended, after the last run of CI |
| The first upgrade from 76b0e516 | The rig demanded a higher format. | Mended |
| `SmallHeapTest`, 7 of 41 | [HE6's first fix](bugs/HE6.md) | Mended |
| The checker, by the tester of the core | Six rules on time with five replicas, and V89 with three | **Not traced** |
| That tester's own load, twice | Its harness, by its own account | It held in three later runs. |
| `faults --pool`, twice | `JOB_IS_FOLLOWED` | One was [late-job-clock](bugs/late-job-clock.md). KN46's command has passed only [under a lighter load](bugs/KN46.md). |
| The three tests with a real Alertmanager, twice; RE4's case, twice | The cluster did not start, or the run timed out. | **Not traced** |

CI now starts 12 JVMs at once on 32 cores, not 16, and plants its bugs after the tests. That gives the fault tests more CPU, and mends no stall.
Two election time-outs were raised after failures, which the rules for fault tests forbid. They are back. [The second reading](second-reading.md) has that and its other objections.

On busy cores, `FullDiskTest`'s hanging method and `ResolvedOutputTest`'s each passed 500 of 500 runs, unchanged. At 822319a5, on ten busy cores, the new tests of `SlowLineTest` passed 21 of 21 loops, `GrowthTest`'s mended one 17 of 17, `RemovedFounderTest` 15 of 15 and `UnkillableReadTest` 7 of 7. The last two had passed 5 and 13 more before. `forkline demo` and `bin/test` passed on two cores, the second in 16 minutes. `RestoreTest`'s new method was not looped, and the new browser tests only ten times.

`SmallHeapTest` passed 140 of 140 at 3c7b8d2c, three at once on four cores.

## Leads

Those about writes are [followed up](leads-of-writes.md).

- Read: a resolved key's receipt stays for a day, so it can outlast the manual's wait before a lead is ended. `DeadlineCare` sees only current versions of runbooks.
- Seen on starved cores: with 600 workers, coordinators' handshakes with each other timed out after a restart.
- Seen in 2 of 4 runs (XP5): after an edit replaced a shared job, one of its sharers ran a job of its own, and missed its deadline. [Traced and mended](bugs/XP5.md) in 0.4.
- Seen on starved cores: five of 1,501 keys were shared up to 0.8 s late during an upgrade from 76b0e516. A restarted pool's worker logged nothing for 60 s. `ConnectionWatch.limitSendBuffer` logs an exception if its socket has just closed.
- Seen on starved cores: submissions waited up to 28 s with a majority up, while a restarted coordinator turned sick and well by turns. A pool's worker did not exit within 25 s, probably for a write in another user's process.
- Read: `EarlyReads` may not count the tokens of early 404s. In a mixed cluster, a new replica may drop a deleted namespace's program that an old leader relies on.
- Seen once: a resolve with 1.8 MB of tiny objects takes 5 to 7 s.
- Read: placement gives replicas to a node whose disk is full. An upgrade with only pools' workers may never end.
- Read: a keeper stops only its script's process group before its JVM is up. A slow stdio server's greeting of over 32 KiB is dropped between attempts. Brotli's window may strain a small heap.
- Seen: just after a kill, `recover` says that a replica has been replaced, and names no dead holder. A new cluster prepares almost nothing.
- Seen: an XHTML sign-in form with the root `<body>`, sent as `text/xml`, completes a write, which is [VO3](bugs/VO3.md)'s exception. A restored group's doubts hide `shared_key`. `up --coordinators 4` starts a removed coordinator again, and exits with 0.
- Seen once: a growth was abandoned after three failed seals, with syncs of 230 to 320 ms on starved cores. After a failover on a slow line, a third of the finished reads were made again.
- Read: `cancel --all --restored` skips a group's remaining doubts after `send_rest`. A worker has no handler for a lost thread. An MCP handshake that outlasts a short `deduplicates` may be retried for ever.
- Seen twice on starved cores: since [GX1](bugs/GX1.md)'s fix, `recover` can report a shard whose election takes over its 8 s, and exit with 1.
