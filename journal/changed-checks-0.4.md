# The checks that 0.4 changed

A changed test must be replaced by one as strict, and read by someone who did not change it. A model that wrote none of this code read the changes to tests, oracle rules, checker rules, models and planted bugs from release 0.3 (4cd04b30) to 49e82299. It worked from the diff, and left out additions and changes of signature. The verdicts come from reading, unless they give a figure.

## Weaker

| Check | What goes unchecked |
| --- | --- |
| Oracle, `RetryRules` | Mended. An attempt is now free only beside an extra or lost copy, or a call that one has put off, or within 2 s of a change of leader. In seeds that crash a coordinator, or whose workers link to only some, that lasts for its own tool's `timeout`. |
| `SimulationTest`, the six rarest seeds | They tell other stories now, so nothing repeats their [six cases](bugs/eight-seeds-in-a-million.md). |
| The simulator's pooled seeds | Only a quarter take the path of a 0.3 worker, and another quarter have no fault but a slow line. |
| Job tools in `JobStories`, `Story`, the simulator, the fault runs and the checker | All say `uncached`. Only unit tests have a job with the default, and none asks whether it starts early when it needs no guess. |
| `ToolCallerTest`, VW1's marked test | `CachedGuessesTest` checks the fix. Nothing marks that a leader of 0.3 can still leave such a job during an upgrade. |
| `LabTest`, scouts (from 59afbeb3, and not in 0.3) | The bound after 60 s fell from 1.2 to 1.1, since the gain [fell from 1.44 to 1.17](scouts.md) since [writes wait for proof of room](proving-room-sooner.md). To end that would put more of them in doubt. |
| `ConflictTest`, four stories of a lost leader | Each now tells the node of the lost worker. None has a node that is too new to know. |
| `RetryBehindAnEarlyReadTest`, a read at another tool | The test now gives its fake gate the answer. |
| `LateReportTest`, a worker that stood still | The pause fell from 10 s to 2 s, so none outlasts the window of 3 s. |
| `GatewayRelayTest`, XP7's marked test; `PoolsTest`, slow lines | XP7 remains for workers of 0.3, with no test. Nor is the text of their error checked. |
| `BulkTest`, a doubt that is being cancelled | It no longer has a doubt that nobody has cancelled. |
| `LostMajorityTest`, replies of a lost term | It joins two outside cases. The restarts of one raise the terms, so the other's old and new calls could not share an id even without the fix. It also has one namespace, where that case had two. |

## Outdated by a stated rule, and rightly replaced

| Check | The rule, and what checks it now |
| --- | --- |
| `EarlyReadsAtALimitTest`, `EarlyReadsOfOthersTest`, `StepOrderTest`, `EarlyRetriesTest`, `CallAccountingTest`, three tests of `RetryBehindAnEarlyReadTest` | An early read is an extra call, which never queues and fails no step. `EarlyReadsTest` uses the real gate. |
| `OrderingStories` | An extra call may be refused at a server that has been seen full (`EarlyReadsAtAServerTest`). The assertions stand, and on a server of their own no such refusal can hide a call that comes too early. |
| Oracle, `PaceRules` | An early read's `Retry-After` [gives way to a deadline](../docs/reference/limits.md). `EarlyReadsTest` checks both sides. |
| `RefusedWorkflowTest`, one test each of `DeadlineTest` and `FoundLimitTest` | No call queues for a limit that nobody declared. `FoundLimitTest` asserts that. |
| `ConflictTest`, the rest; `WorkerStateTest` | No step fails for an extra or lost copy. The wait ends at the tool's time-out, which is checked on both sides. |
| `LateReportTest`, the rest; oracle, `WriteRules` | A window has two bounds, each asserted to the millisecond. A person may ask for a new key, which must then differ. An unsent write's key may also follow a tool that is changed and changed back, where the old check was wrong. |
| `WaitingReportsTest`, the rest of `PoolsTest`, `HostilePoolTest` | A line that moves bytes fails no step: `PoolLinkTest`, `StagingTest` and `SlowLineTest`. |
| `RecoveryTest`, `GrownGroupTest`, `LogTest`, `recovery.pml` | An empty majority waits for consent. The tests give it, and assert the same. The model allows a loss only after it. |
| Oracle, `EndRules`, `LogRules`, `AnswerRules`, `OpenWriteRules`; the fault runs' `GroupRules` | The new exceptions are for undos, locks, signals and `on_end`, which have rules of their own. |
| `JobFailedStories`, `PendingAlertTest`, the examples' tests | An example takes no gateway's 404 or 200 for its service's, and silences by all of an alert's labels. So a route that prepares `upstream-outage` must name the external labels. |
| `BatchTimerTest`, `CadenceTest`, `GrowthAdviceTest`, `WorkerOrderTest`, `DiagnosisTest` | They follow the speed work of 59afbeb3, and pin its values as closely. |

## As strict, or stricter

| Check | Note |
| --- | --- |
| Oracle, `ReadRules`, `WriteStepRules` | A key's window now runs from the tool's true reply. |
| `SimulationTest`, two pinned seeds | They are stories in `LogRoomTest` and `DroppedReadTest`. |
| The fault runs' other rules | No limit changed. The load has more runbooks, and a restarted node gets a session of its own, as under `up`. |
| The checker and its own tests | No bound changed. A run now waits up to 60 s at its end for the burst that V60 judges. |
| 14 planted bugs, `write.pml` | Each bug is the same, on moved lines. None was deleted. |
| `LostMajorityTest`, stuck workers and a copy that was ahead | It gives the consent, and then asserts as much as the outside cases did. |
| `DaemonsTest`, `CommandsTest` | They also cover a daemon that clears its environment. |
| `OnCallTest`, the doubtful message | It counts only that step's posts. The old count raced with the doubt's notice. |
| `LeaseLapseTest`, `MetadataLeaderTest`, `GuessesAtALimitTest`, `StretchedTimesTest`, `MixedReleasesTest`, `SchemaTest`, `TestCommandTest`, `OpenApi` | They check what they did. A cancel's body had no schema in 0.3. |

## Tightened since

`ConflictTest`, `EarlyReadsTest`, `LateReportTest`, `GatewayRelayTest` and `BulkTest` have their missing cases, and `LostMajorityTest` also runs without the restarts. `CachedGuessesTest` has the job that needs no guess. The new cases of `ConflictTest`, `EarlyReadsTest` and `CachedGuessesTest` were seen to fail with the code broken. `LabTest`'s bound is 1.16.

Still weaker are the six seeds, the pooled seeds, jobs with the default on real processes, VW1 during an upgrade, `LabTest` against its first bound, and the second namespace of `LostMajorityTest`.

## From 01ed59a2 to 3550519d

Another model read this range in the same way, and ran no test.

### Weaker

| Check | What goes unchecked |
| --- | --- |
| `CachingProxyTest`, `CachedGuessesTest`, `ScoutTest` | The contract now lets a GET start early, but the new checks of KN4 are looser. Behind the silent Varnish no scout is required, so that case can pass with no early GET. The simulator's cache never answers a call with no buster, so no seed can show a later read taking an early one's reply. No test has a default HEAD. |
| Planted bugs that insert a line with no context | They always apply, but drift as the code moves. `hide-a-late-refusal` now lands inside another case, where it cannot compile. `append-to-a-snapshots-file` and `queue-after-429s` had drifted before this range, and plant cruder bugs than they name: the second counts every call as a 429. |
| Oracle, `PaceRules.checkRate` | A burst above `max_rate` that includes a read which stalled for room. It is [real](bugs/three-rare-seeds.md), and the promises' limits were widened to fit. |
| Oracle, `PaceRules.checkPause` | A pool's read that reaches its tool within a `Retry-After`, if it was ordered before the refusal and has no limit. That too is real, and now a limit. Under a `deadline`, a long pause may also be skipped wherever a copy is possible, which includes any change of leader. |
| `HeldPauseTest`, a new leader | It now expects a call within an early read's `Retry-After` of an hour. The manual says so, but the contract says that retries honour it. |
| Oracle, `RetryRules.patienceMillis` | A write's resend past `retry_for`, if any other write of its limited tool left meanwhile. The rule does not ask whether the limit was full. |
| Oracle, `CopyRules.mayHaveMetACopy` | Where workers link to only some nodes, every failed read within its tool's `timeout` of a change of leader is free. |
| Oracle, `UndoRules`, `EndRules` | A refusal of a restore's question excuses a cancel and undos, but requires neither. Only `RestoredUndosTest` does. A workflow that is set aside may show any released undo in doubt, even one with a known result. |
| Oracle, `LogRules` | Nothing asks whether a lost write's receipt follows a loss. |
| The checker's two `recover` episodes | They vouch for the disks. None runs a plain `recover`, and the hold that follows it, under load. |
| `GatewayRelayTest`, XP7 | A cancel that the old leader answers just before it loses its link to the gateway. Its one message can be lost, and the write then leaves late, as the promise allows. |
| `RedefinedWriteTest`, `SharedReadsTest`, after their move to stored records | The exact number of resends, and of the older workflow's calls. |

### Outdated by a stated rule

| Check | The rule, and what checks it now |
| --- | --- |
| Deleted: two upgrades of `ShortRunTest`, `ApplyDuringUpgradeTest`, `OlderKeysAtHandTest`, and cases beside formats 3 and 4 in about a dozen other classes | A rolling upgrade starts only from 0.3 (issue 64). `ShortRunTest` keeps that one. `MixedReleasesTest` refuses the older ones and upgrades them stopped. Stories now store older records, and a new leader reads them. |
| `EmptyMajorityTest`, `LocksAfterALossTest`, `EarlyReadsAtAServerTest` | They expected known bugs, which issue 57 ends. Each asserts the safer outcome. KB6 keeps a marked test for what is left. |
| `OnCallTest`, `error-triage.test.yaml` | The example's page now has a check. A lost page is still announced and sent once, but 15 s later. |

### As strict, or stricter

| Check | Note |
| --- | --- |
| Oracle, the rest of `CopyRules`, `RetryRules`, `PaceRules` and `UndoRules` | Only an extra, lost or displaced copy excuses a failure. The other changes go by when a leader ordered or heard a call, or judge an undo as any write. |
| `write.pml`, the other planted bugs | The model keeps each assertion and variant. `fail-a-doubtful-write` also disables the new invariant, so the oracle must catch it. |
| `HelmChartTest`, replication's `MembershipTest` | The two added waits. One ends only once leaders are balanced. The other is for a notice, and the assertion after it stands. |
| `CacheEvidenceTest`, `GetsBehindNginxTest` | The replies that they took for evidence were those of LB1 and LB2. New cases require that such replies are refused. |
| `SyncTest`, `StalledReplicaTest`, `BadLogDiskTest` | They follow the vote that is written in place. |
| `ReplyIntakeTest` (deleted), `ServerTest` and other tests of budgets | `MemoryPlanTest` fits all budgets in the heap. The others keep their counts in new units. |
| The benchmark's audit, the fault runs' rules | A late workflow still fails a run, and its writes are checked. The fault runs' new exceptions are for regions only. |
| The stored formats' lists | One record and some packages are renamed. No data changed. |

## From 3550519d to 1de80662

Another model read only the changes that their authors had listed, and ran no test.

| Weaker check | What goes unchecked |
| --- | --- |
| Oracle, `RetryRules.waitedForAGuess` | A write's late resend, if any guess in the cluster ended between the two attempts. All of the simulator's tools are on one server, but the rule does not ask whether that guess held the write up. |
| Oracle, `ReadRules` | A deposed leader's read may be fresh by any later `fresh_for` of its tool, even one that was defined after the read's turn. |
| Oracle, `EndRules` | A workflow that ends just after winning its lock need not show its group. This is narrow. |
| The checker's V53 and V89 | They give back the time after any attempt within a tool's `timeout` of an election or a worker's loss, whatever its status, and after 429s beside early reads. So retries that each election prolongs pass, which is a [known issue](../docs/known-issues.md). `down` has a `timeout` of 3 s, so that V89 can still fail. |
| The checker's V107 | It ignores a trailing cache buster, by its exact form, even on a call that should have none. |
| The benchmark's slowest submission | It is the slowest of one in 17. |

`BlockSyntaxTest` and `SchemaTest` now allow `included`, and `EveryFactMovesTest` exempts acts, both by design and with new cases.
`CopiesAcrossShardsTest`, the oracle's `CopyRules`, `RouteTableTest`, `ManualTest` and `DocumentsTest` are as strict, or stricter.

## After the whole run on `4f5a945e`

A model that changed none of these read them, and ran none.

| Check | Verdict |
| --- | --- |
| `PipelineTest` | Stricter. It also expects the documented refusal over an empty folder, and every earlier assertion stands. |
| The checker's test, V241 | It was weaker. A new saved record now has forgeries of V240 and V241. |
| Oracle, `RetryRules`; `OutputCheckTest`, GW7 | Stricter. The old case is the first of five rows. |
| `UploadTest`, `RivalsTest` | As strict. The old assertion stays beside an earlier refusal, and the draws are the same. |
| `FourthFormatWorkflows` | As strict. It waits for a doubt that it asserted at once, and no promise says how soon that shows. |
| `VoteDuringAppendTest` | As strict. It sets its scene again only where the append never reached the race, and passes only once it has. |
| [The copies of outside cases](outside-cases-0.4.md#outdated) | Each keeps its assertions, and changes only what a stated rule requires. `copy-ahead-of-the-group` and `data-of-76b0e516` check more. One is weaker: `newer-syntax-slips` sought syntax that the gate overlooks, and its copy uses `hash.sha256`, which the gate names. |

That model then [changed the checker's V53, V89, V107 and V132](final-check-0.4.md#rules-that-changed). Another model read the last of those changes, and the others only as their author listed them. All make V53 and V89 excuse what [the manual](../docs/reference/limits.md) excuses, and V89 is weak as a result: it excuses 96% of the time that retries take.

That reader also read the simulator's two rules of `ef043353`. Both are looser. A pool's read may now date its turn by its own record. A refusal is excused if its leader had any question about copies open for a whole time-out, in a seed with a stalled log, even one about another call.
