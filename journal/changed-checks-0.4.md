# The checks that 0.4 changed

A changed test must be replaced by one as strict, and read by someone who did not change it. A model that wrote none of this code read the changes to tests, oracle rules, checker rules, models and planted bugs from release 0.3 (4cd04b30) to 49e82299. It worked from the diff, and left out additions and changes of signature. The verdicts come from reading, unless they give a figure.

## Weaker

| Check | What goes unchecked |
| --- | --- |
| Oracle, `RetryRules` | Mended. An attempt is now free only beside an extra or lost copy, or a call that one has put off, or within 2 s of a change of leader. In seeds that crash a coordinator, or whose workers link to only some, that lasts for its own tool's `timeout`. |
| `SimulationTest`, the six rarest seeds | They tell other stories now, so nothing repeats their [six cases](bugs/eight-seeds-in-a-million.md). |
| The simulator's pooled seeds | Only a quarter take the path of a 0.3 worker, and another quarter have no fault but a slow line. |
| Job tools in `JobStories`, `Story`, the simulator, the fault runs and the checker | All say `uncached`. Only unit tests have a job with the default, and none asks whether it starts early when it needs no guess. |
| `CallerTest`, VW1's marked test | `CachedGuessesTest` checks the fix. Nothing marks that a leader of 0.3 can still leave such a job during an upgrade. |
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
| Oracle, `PaceRules` | An early read's `Retry-After` [gives way to a deadline](../docs/limits.md). `EarlyReadsTest` checks both sides. |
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
