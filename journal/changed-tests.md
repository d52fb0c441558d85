# Review of the tests that the fixes changed

The reviewer wrote none of these changes, and judged them by reading: nothing was run. Mechanical changes and pure additions are left out.
Eight were weaker, and [were then tightened](#what-followed). No test's time-out was lengthened, and no fixed seed was changed.

| Test | What changed | Verdict, and why |
| --- | --- | --- |
| Simulator, `ReadRules`: a stale refusal | An old refusal may fail a read if its `Retry-After` outlasts the retry time. | **WEAKER.** It also excuses a guess's refusal, which the documents say fails no step. |
| Simulator, `EndRules` | A late workflow with all its steps done may fail if the last fell short. | **WEAKER.** That is promised only for a last write, but a skipped step, or a read that carried on, is excused too. |
| Simulator, `WriteRules`: shown writes | A workflow cancelled while set aside need not show a write. | **WEAKER.** The product's own error text is the only condition. It holds with no planted exception, and for any step. `OpenWriteRules` uses it too, and the documents do not mention it. |
| Simulator, `WriteStepRules` | A list of writes may fail because it "no longer begins" as logged. | **WEAKER.** Any workflow of a seed with that fault is excused, even one that was never evaluated differently. |
| Simulator, `WriteRules`: a write's tool | Its definition may change until an attempt leaves. | **WEAKER.** The change is right (C3), but nothing now checks that it is still the same tool by name. |
| Planted `carry-on-from-a-stop` | It moved into a method that shifted lists share. | **WEAKER.** It plants a second bug, so another rule can catch it while the rule on stops is broken. |
| `MembershipTest`, a cut-off leader's removal | Probes now pass the cut, since a leader asks before it logs a change. | **WEAKER.** That was needed, but if late answers make the leader refuse, the test passes with no removal logged. |
| `HugeValuesTest` | It subtracts the operand's garbage, and its bound rose from 200 to 300 MB. | **WEAKER.** The subtraction is right, as is the check that the operand fits. No reason is given for also raising the bound. |
| Simulator, `ReadRules`: polls | A round's retries end with `for`. | Rightly changed (R16). |
| Simulator, `Course` | A resume sees the first run's start. | Rightly changed (U2), and as exact. |
| Simulator, `Playwright` | A loop's items get keys of their own. | Rightly changed. One key for all is now refused. |
| Simulator, `Worker` | A timed-out write stays open while it lingers. | Rightly changed (W2). |
| Simulator, `Term`, `Coordinator`, `ShardLog` | Planted exceptions are survived, and room for arguments is counted. | As strict. Any other exception still fails the seed. |
| The other twelve planted bugs | They follow lines that moved. | As strict. Each plants what it did, and all still apply. |
| `aWriteThatWasAppliedCommitsWithThePersonsOutput`, `noReadPassesAnApprovalOrAWait` | 409 is accepted for a repeated request only. | As strict. The old tests were wrong, and the effect is checked. |
| `aWriteIsResentOnlyWhileItsToolRemembersTheKey` | Split in two. | As strict. A stall may use up 12 s. The resend is now checked with its key and bytes. |
| `anyOther4xxFailsTheStep` | A read's calls are not counted, but it must not have "given up". | As strict. A new leader may ask again. Writes still get one call, and `CommitRuleTest` fails a read at its first refusal. |
| `aReadAfterAWriteTakesNoCallThatWasOpenBeforeIt` | The neighbour may use any real call. Fixers must use one from after the write. | As strict, and stricter on the promise. |
| `CommitRuleTest`, `SharedReadsTest`, `StepLimitsTest`, `Story` | Calls report their real time, not 1 ms. | Rightly changed (P1). The bounds are the same. |
| `InheritedRetriesTest`, a poll in format 2 | It ends at 10 to 10.8 s, not 7 to 10 s. | Rightly changed. The old range let a poll end before its `for`, and the new one is narrower. |
| `BugsTest` | A workflow that cannot load is set aside. | Rightly changed. The old checks remain, for a log that cannot load. |
| `UnusedTokenTest`, `WorkerLifeTest`, `OnCallTest`, `ReleaseTest` | They demand more. | As strict, or stricter. |
| `ReplacementTest` | It waits for no lag, and asks again if the change is refused. | As strict. It could take an earlier lag for the joint entry. |
| `RottenSnapshotTest`, a replica that is needed | The third replica lacks entries, instead of going unheard. | As strict. The old set-up raced, and the assertions are the same. |
| `RottenSnapshotTest`, an unreadable snapshot | No rival is elected until the leader has met the damage. | As strict. Otherwise it might never read that file. Its commit does not give this reason. |
| `RandomFaultsTest` | Its steps are shared with a new run. | As strict. The old runs keep their faults and seeds, and gain a check for two leaders. |
| `RollingUpgrade`, `ShortRunTest` | The older format is read from the cluster. | As strict. No answer no longer counts as the old format. |
| `ShapesTest`, `MixedReleasesTest`, `StoredFormatTest` | They cover each format. A newer label gets its checksum. | As strict. A label with a wrong sum is now damage. |
| `Fixtures`, `CallsTest`, `StandInLeader` | They use the revised dialect. | Rightly changed. The original one is now tested only where a test asks for it, as `DialectsTest` does. |
| `ShippedAlertmanagerTest`, `job-failed.test.yaml`, `JobExamplesTest` | Their inputs follow the mended examples. | Rightly changed. They expect the same outcomes. |
| `SecretsTest`, `BackupOfDeletionTest` | Their set-up avoids what is now refused. | As strict. The assertions are the same. |
| `ContractTest`'s pool | The limit of 8 stories now holds. | As strict as was meant, but it meets fewer chance changes of leader. |

## What followed

- The five rules of the simulator were narrowed, and the planted bug plants one bug again. `OpenWriteRules` still has the wide excuse for a workflow that is set aside.
- The planted `share-one-reply-between-rounds` was no longer caught, because a round's freshness now keeps that rule too. It removes both checks.
- `HugeValuesTest` has its bound of 200 MB again.
- `MembershipTest` waits until the removal is logged.
- After the review, with no second reader: `UnusedArgsTest` checks its DELETE through the rule for notices ([F21](bugs/F21.md)). In the integration tests, `OnCallTest` now resolves its page in doubt with an output, since one without is refused.
