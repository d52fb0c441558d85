# Second reading of the changed tests

It covers `60528240` to `b873146f`, by a reader who wrote none of the changes. Nothing was built or run. No test file was deleted, no seed changed, and every planted patch applied at `c55b2819`. Pure additions are left out.

| Test | What changed | Why | As strict? |
| --- | --- | --- | --- |
| Fault rig: `AnswerRules` | Ignores an ended workflow's `in_doubt` and `doubts` | Promise 4 already let them change | The old rule was wrong. The new one is wider than needed: 2. |
| Fault rig: `StepRules` | Excuses "has no worker" in a recorded outage | KN46 | Nearly: 3 |
| Fault rig: `Report` | `COMMAND_IS_WHOLE` need not be exercised | Only pools have commands | Yes for the old rules: 3 |
| Fault rig: `Firewall`, `Injector`, `FaultRun`, `RestoreDrill` | Pool runs gain commands and real cuts. Cuts of one link go to the cluster's own workers, which takes one more random draw. | KN46 | Stricter. The workload of `--pool` has changed. |
| Fault rig: `RollingUpgrade` | The format must become 4 | Upgrades within one format | Yes |
| Oracle: `PoolRules` | Dates a turn by the step before | KN42 | Yes |
| Oracle: `RetryRules` | A write's time is capped by its step's time-out, as a read's is | KN42 | Rightly looser, only when short of room |
| Simulator: `MetadataLog`, `Tenure` | Compares and sweeps programs | RE1 | Stricter. The later exemption of half-filled children in `MemoryStore` was not read. |
| `mark.pml` | A change can end, and no ticket is given during one | RE2 | Yes, by reading |
| Three planted patches | Follow the code | It moved | Yes, the same bugs |
| `FullDiskTest` | Elections take 3 s, not 150 ms; c cannot be elected; the last two entries wait for snapshots | DU2, and busy cores | Same bounds, easier timing: 1 |
| `MembershipTest`, a leader elected in mid-change | Elections take 1 s, not 150 ms | Busy cores | Same assertions, easier timing: 1 |
| `MembershipTest`, two others | The cut begins at the change's entry; waits for c to run | Races in the set-up | Yes |
| Core `RestoreTest` | Expects the shared reply, after a failover too | KN34 | Stricter |
| `RetryTimeTest` | Fails once no copy is open, and counts calls | CR4 | Yes |
| `ReportBoundsTest` | Exact outcomes in place of a refusal | CL5 | Yes |
| `UnsentArgsTest` | Two rows now fail unsent | KN8 | Stricter |
| `OutputCheckTest` | The marked bug is a passing row | Fixed | Stricter |
| `MonitoringModel`, `FiringRuleTest` | Paces, and a merge keeps the later end of an ended alert | ON1 | Same seeds and bounds. The new merge applies to the old cases too. |
| `ToolCallerTest` | Also expects `no-store` | CA1 | Yes |
| `SeveralDoubtsTest`, `TruthTest` | Wording | The console lists members, by index | Yes |
| `StoredFormatTest`, `FixtureWriter` | Format 4, two shards | More coverage | Stricter |
| `CommandsTest`, `RotatedSecretTest`, `RecordingTest`, `SchemaTest`, `ParserFuzzTest`, shared fixtures | Set-up, signatures and paths | Moved code and examples | Yes |

## Objections

1. **Timing of fault tests.** `FullDiskTest.java:115` and `MembershipTest.java:181` raise the election time-out after failures. Both reasons concern the set-up, and the assertions are unchanged, but a longer time-out only makes a race rarer. Force the order by the wires, or record them as changes of timing. The first failed 1 run in 20, and DU2 says only that elections "would explain it", so its cause is not shown.
2. **`AnswerRules.java:88`** also lets an ended workflow show a doubt about a completed, ordinary write without this rule noticing. Leave out only the doubts of notices, shared keys and steps that carried on. Promise 4 (`docs/promises.md:75`) should name `doubts`.
3. **`StepRules.java:103`** counts an outage from the submission, so one that ended before the step's turn excuses it. Start at `turn.came()`. `Report.java:49` exempts `COMMAND_IS_WHOLE` in pool runs too. KN46's failing run was not repeated.
4. **Weaker promises, with no known issue or marked test.**
   - `docs/promises.md:84`: before format 4, an early read's `Retry-After` can be lost. The cause of the observed call is not proved.
   - `docs/reference/tools.md:44`: a tool keeps its old definition only "while it stays in its pool".
   - `docs/reference/api.md:187`: a minute became 75 s. That is a recorded cost of a fix, but ON1 also counts up to 3 lost pages in 4,000 outages with a later start time.
5. **Remainders that are only stated as limits:** OP3 (`docs/reference/recovery.md:82`), LE2 (`docs/guides/namespaces.md:33`), KN34 (`docs/promises.md:59`), and misfits inside a pattern or JSON (`docs/promises.md:46`), whose marked test and known issue are gone.
6. **Open bugs.** Eight rows of the README's known issues have no marked test, and CO1 has no mark of its own. ON6, now a limit in `docs/reference/api.md`, and CR4 each name a fix that "was not tried".

A search of the added lines found no word or path that is foreign to the project.

Of these, promise 4 now names `doubts`, and the README names ON1's cost. CO1 has a mark, as a race.

## How objections 1 to 3 were settled

| What | Outcome |
| --- | --- |
| `MembershipTest` | Back at 150 ms. The wires keep b from answering a's probes, so a late c cannot be removed first, and the cut begins with the joint entry. It passed 20 of 20 runs at a load average of up to 280, and still catches its planted bug. |
| `FullDiskTest` | Back at 150 ms. No wire can keep a starved leader from stepping down. It passed 25 of 25 runs on busy cores, but eight forced elections gave its old failure, 3 times of 3: their entries take the log past the cap of 80. The story is about room, so it now lifts that cap. It then passed with 8 and 22 forced elections, and in 20 of 20 plain runs, and it fails with the check for room taken out. |
| `AnswerRules` | `PostscriptRules` judges all four fields. A doubt must be a notice's, an open shared key's, or that of a step that carried on. A late resolution must have been asked for, and stays. Five kept records of real runs pass it. |
| `StepRules`, `Report` | An outage counts from the step's turn, and a pool's run must have run commands. |

[Another reader](format-5-reading.md) accepted them, and the lifting of that cap.

## Later changes, by a reader who wrote none of them

| Change | Verdict |
| --- | --- |
| `ClockJumpTest`'s sleep of 3 s | Too wide: it also gave the cluster 2 s to follow, so a leader that decided by its old time would have passed. No node tells its wall clock, so there is no condition to wait for. libfaketime's cache is now off and the sleep is gone, which is stricter than before. The way back keeps the 2 s that it had beyond the cache. That shows no bug. |
| `WorkerTokenTest` | Stricter. It waits for what it did, and for the new token. |
| `MemoryStore` sweeps no half-filled child | Right. `Expiry` sweeps only a store that serves, so the simulator still sweeps more than a disk does. |
| KN28, `PaceRules` | As strict as the manual, which excepts a hedge's `Retry-After` in a poll or under a deadline, and promises a pause only once it is logged. Unchanged. |
| KN29, `HoldRules` | 4 s is the promise, and `ExcusesTest` pins it to the microsecond. Unchanged. |
| KN30, V89 | **Still looser.** Any coordinator's stop excuses a backoff, since the record does not say who led. |
| KN31 | `retriedFrom` goes by a real call, so it is sound. `patienceMillis` and `PoolRules`' date of a later item are **still looser** than the promise. |
| KN32 | Judged now, by `PostscriptRules`. A notice's `status` and `error` are not. |
| KN33 | The case reaches its start again if its workers hold the cluster's token, and held in 1 run of 1. |
| KN44 | A workflow that sees a tool move has a test, which fails without its rule. With conditions negated by PIT, each of the 40 tests of `LabellingTest`, `PositionalTest`, `GrowthStagesTest` and core's `PreparationTest` failed at least once. **The planner's and the ticks' were not tried.** |

[KN30](bugs/KN30.md), [KN31](bugs/KN31.md), [KN32](bugs/KN32.md) and [KN44](bugs/KN44.md) were followed up afterwards.
