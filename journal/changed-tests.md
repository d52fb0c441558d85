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

- The five rules of the simulator were narrowed, and the planted bug plants one bug again.
- The planted `share-one-reply-between-rounds` was no longer caught, because a round's freshness now keeps that rule too. It removes both checks.
- `HugeValuesTest` has its bound of 200 MB again.
- `MembershipTest` waits until the removal is logged.
- After that review: `UnusedArgsTest` checks its DELETE through the rule for notices ([F21](bugs/F21.md)). In the integration tests, `OnCallTest` now resolves its page in doubt with an output, since one without is refused.

## The second review

Another reader judged the later changes in the same way. The three that were weaker have been tightened as that reader proposed.

| Test | What changed | Verdict, and why |
| --- | --- | --- |
| Simulator, `WriteRules`: a write's key | The key may change from one intent to the next. All attempts that leave must share one. | **WEAKER.** A redefined write rightly gets a new key. But the key may now change though the tool has not, and only a write's first key is checked against those of other writes. |
| Fault checker, `RetryAfterRule` | It left `WriteRules`. A new leader no longer excuses an early retry, but a lost worker or a slow tool does. Serial reads are judged too. | **WEAKER** in one case, and otherwise stricter. The new excuse is for a 429 that was never heard. It also covers a tool that does not deduplicate, where a retry with no resolve shows that it was heard. |
| Fault checker, `RestoreDrill` | A sharer that it resolves with `send_rest` counts as decided. | **WEAKER.** That is right if the resolve holds (F106). But it also counts if the resolve is refused, which the drill expects at times. Nobody has cleared that workflow's later writes. |
| Fault checker, `DoubtRules` | A doubt that blames a worker needs a fault that can lose that worker. | Stricter. |
| Fault checker, `HoldRules` | A fault gives a write 4 s or 64 s more, not unlimited time. | Stricter. Those are the bounds of R33. |
| Fault checker, `JobRule`, `SharingRules` | Fewer kinds of fault are an excuse. | Stricter. In an upgrade, the slack for sharing now lasts until the format has risen, which is a little longer. |
| Fault checker, `RateRule` | A second replay allows 2 s of bunching when no fault holds calls up. | Stricter. The old replay is unchanged. |
| Simulator, `WriteRules`: shown writes | A workflow that is set aside may hide a write at its deadline too, not only when cancelled. | Rightly changed. The manual says so. It still needs planted exceptions and that very step. |
| Simulator, `OpenWriteRules` | It uses that same excuse, and still checks the step and item. | Stricter for a cancel, and rightly changed for a deadline. |
| Simulator, `EndRules` | A workflow that is set aside may fail with only its output left. | Rightly changed. It must be past its deadline, in a run that plants exceptions. |
| Simulator, `Clients` | A resume may be refused if the error says "may have made writes". | Rightly changed. The manual says so, and only a planted exception sets a workflow aside. Nothing here demands the refusal. |
| `members.pml`, `recovery.pml` | A candidate may give up, a vote may overtake an append, and logs may be set aside. | Stricter. The assertions are the same. The new guard on binding holds only in the new variant. |
| Planted `send-unasked-after-a-restore`, `commit-a-reply-to-other-arguments` | They follow the code that moved. | As strict. Each still plants its one bug. |
| Planted `share-one-reply-between-rounds` | It removes a second check. | Rightly changed. Both checks keep one rule (R89), so removing one planted no bug. |
| `LocalClusterTest`, growing and shrinking | `approve` may exit with 5 as well as 0. The workflow must complete with that approval's comment. | Rightly changed. Exit 5 is documented for a lost answer. The effect was not checked before, and a refusal still fails. |
| `DeadlineTest`, `Permits` | It checks the time that the gate is given, a tenth of what is left, not that the write leaves by half. | As strict, with a tighter bound. The gate now keeps that time, and `CrowdedServerTest` checks it on the real one. |
| `CrowdedServerTest` | A hurried write became one with a time limit. | Stricter. One with no time left is still granted at once. Another must wait, and then pass the queue. |
| `Stage` | A sure read at its turn keeps its bid, as a hedge. Workers can be picked or be away. | As strict. The defaults for workers are the same, and stories can now meet such a hedge. |
| `ClusterClockTest`, two that disagree | The half in which a fast clock loses with no evidence is gone, as is the test marked D6. Three tests for both signs replace them. | Rightly changed. The old two demanded opposite answers to the same readings. The new ones follow the manual, and allow no wrong time. |
| `KeyAcrossReleasesTest`, `AcrossTheThirdFormatTest` | Two key stories moved. One window is 1 minute, not 2 hours. 5 s pass before a resume. | Stricter. They check who shares, and a page after the window. No time passes in the story with the shorter window. |
| `RedefinedWriteTest`, a secret in the bytes | It runs in format 2. | Rightly changed (F25). The old rule holds only there. `SecretInBytesTest` checks format 3. |
| `WriteAsGivenTest`, the story marked F25 | It now tells of a dead worker, and is still marked. | As strict. The old story is in `SecretInBytesTest`, unmarked, and also checks the worker. |
| `StepsTest`, inputs | A default of `null` is no longer filled in. | Rightly changed (F24). The comparison is as exact. |
| `StepsTest`, dependencies | It reads the same three fields in two other ways. | As strict. |
| `KeyOrderTest`, `MasksTest`, `CallsTest` | They expect keys as written, not sorted. | Rightly changed (H12). `KeyOrderTest` still demands sorted keys in the original dialect. |
| `LateCopiesTest`, `OldProtocolTest`, `NextStepsTest`, `ReroutedFiringTest` | Their marks as known bugs are off, and they demand more. | Stricter. They check the 409, the whole body and the close, the counts, and which runbook ran. |
| `MoveElectionTest`, `ExpiryTest` | Their set-up moved into a method. | As strict. The assertions are the same. |
| The fixture of format 3 | It was written again, with new components. | Rightly changed, while format 3 is unreleased. The older fixtures are untouched. Its archives were not opened. |
| `MembershipTest`, a cut-off leader's removal | It waits for no lag, and then until the removal is logged. | Stricter. It can no longer pass with nothing logged. |
| `UnusedArgsTest`, a DELETE | Its three checks go through the rule for notices. | Rightly changed (F21), but it left a step's DELETE unchecked there. `UnsentArgsTest` now checks that. |
| `OnCallTest`, a lost page | A resolve with no output must be refused. One with an output must complete, and report the page. | Stricter. The old story passed while its runbook said that nobody was paged. |

After that review, `UnusedArgsTest` moved two checks from notices to a step's write ([F81](bugs/F81.md)). A reader who did not write that found it rightly changed: the old ones asserted the bug.
That reader also found the simulator's narrower excuses for redefinitions and resumes stricter, and so a story of a bad disk in `ParkingTest`.

A further reader, who wrote none of these changes, checked the next ones.

| Test | Change | Verdict |
| --- | --- | --- |
| The simulator's `PaceRules` | It no longer judges a hedge's `Retry-After` in a poll or under a deadline, and now judges a write's. | Looser, by the exception that docs/reference/speculation.md makes. Seed 10016201 had failed on it. |
| `StoredFormatTest` | Fixture 1 was written again by c462a9c, with a half-done `for_each`, which the test no longer skips. | Stricter. |
| `RareAnswersTest`, an undone `apply` | It demanded the rule that caused F401. It now has both outcomes. | Stricter. |
| `WorkerClocksTest` | It follows a new signature. A worker beside all coordinators speaks only for the earlier clock (F82). | As strict. |

## The changes from adc051bf to ec7ce633

A model that wrote none of them judged these by reading, and ran no test. The simulator's checks are unchanged. Two tests were weaker, and were then tightened as it advised.

| Test | What changed | Verdict, and why |
| --- | --- | --- |
| `OlderDoubtsTest`, a late resolve | It demands more writes than there were just before the resolve. It demanded exactly one more than before the upgrade. | **WEAKER.** The old check was right. A resend at the upgrade or the change of leader now passes, and so do two new pages. Count before the upgrade, and demand exactly one more. G4's story is unmarked, and a new one marks what remains. |
| `WorkerSilenceTest`, a deaf node | It recovers once all three members hear no worker, not two of three. | Rightly changed: the old answer was F407. But **WEAKER** in one case: nothing checks that a deaf node stops being deaf while a member is silent. Check `isDeaf` after `noneHeardBy(2)` first. |
| `RareAnswersTest`, an undone `apply` | The undo follows a 409, not an unclear answer. | Rightly changed (F616). Both outcomes remain, and a new test demands that an unclear answer undoes nothing. |
| `RotatedSecretTest` | Its leader gives each original a go-ahead. | Stricter (F25). The assertions are the same, and an original without one must not leave. |
| `WriteAsGivenTest`, `KeyAcrossReleasesTest`, `RetryTimeTest` | One story in each lost its mark as a known bug. | Stricter. Their assertions are the same. New marked stories hold what remains of F25 and F74. |
| `KeyOrderTest` | Arguments' names keep their order, which now makes a definition another. The mark of H12 moved to shared reads. | Rightly changed (H12). It still demands sorted names in the original dialect, and now that a stored definition keeps its digest and bytes. |
| `StepsTest`, `ItemErrorTest`, `ResumeTest`, `GuessingTest`, `PagesTest`, `TestCommandTest`, `ApiCallStories` | They expect arguments' names as written, not sorted. | Rightly changed (H12). The values are the same, and each still compares exact text. |
| `LateCopiesTest`, `ServerTest`, `FingerprintsTest`, `FormerKeysTest` | Their set-up moved into methods. | As strict. |
| The promises checker's clients | All tries of a repeated `PUT` or `DELETE` carry one `Forkline-Request` id. | Rightly changed: only such tries are promised not to undo a later change. The rules are the same, but they no longer meet those changes without an id. |
| Planted `share-across-namespaces` | It follows a line that was split. | As strict. It plants the same bug, and every planted patch still applies. |
| `PagesTest`, three counted lists | Their mocks refuse one page, and not all that follows. Two expect one more request. | As strict (F412). The old mocks were expired searches. The outcomes are the same. |
| `KeyAcrossReleasesTest`, a key with a fallback | It uses a fraction, and its old story is marked as F74. | Weaker on purpose (F220): that guarantee swallowed other writes. A new story demands that they are sent. |
| `RestoreTest`, `JobStories`, `PagesTest` | One test in each lost its mark as a known bug. | Stricter, since each must now pass. Only `PagesTest` had a second reader. |

## Alerts: a firing is a span

[The new rule](alerts.md#the-second-design-a-span-and-a-503-for-what-cannot-be-told) overturns these. `FiringRuleTest` adds a check that none of them had: against what really broke, no promised page is lost.

| Test or case | What it demanded | What is demanded now |
| --- | --- | --- |
| `FiringsTest`, the stories without the sender's clock; the case `silenced-alert-runs-again` (N5) | A later start time is a repeat if the firing had been heard of for long enough. | It pages. That estimate was Z6. |
| `FiringsTest`, the pair's later start (F78) | Marked as a known bug | It pages, as the promise says. |
| `FiringsTest`, deliveries after a resolved notice (F37); the cases `repeat-pages-at-the-end` and `late-repeat-swallows-relapse`; R125 | A known start time is a repeat, with 200, for ever. | 503, with no workflow, for a minute. Then it pages. The cases retry a 503 for that whole minute, and must give it up after 10 s as Alertmanager does. |
| `ReroutedFiringTest`, an earlier firing that was refused | It runs under an id of its own, beside the later one. | The later one's workflow covers it. It still never takes that one's place while that is being delivered. |
| `ReroutedFiringTest`, a mended route and an earlier start time | Only a delivery that is seen to fire still runs the mended runbook. | Any delivery of the span does, once, since the firing has paged nobody. |
| `ClusterClockTest`, all suspended together (F415) | Marked as a known bug | `WallVotesTest` demands it, for one to five nodes. |
| `error-triage`'s tests and `OnCallTest` | NaN, or no series, wakes nobody. | Each pages. |
| `WebhookTest`, a delivery's age | The API tells the shard 305 s. | Removed with the estimate. |
| `StoppedApplyTest`, three stories of `RareAnswersTest`, `UnusedArgumentTest`, `ClientCommandsTest`'s refused `apply` | They tested the undo of a stopped `apply`, and `allow_unused_args`. Both are gone. | Overturned by the atomic `apply`. `ApplyTest` demands that a refusal defines nothing, and `ApplyDuringUpgradeTest` that no tool changes singly with its caller. |

## Replies are read by their definition

[These rulings](replies-by-definition.md) overturn the following.

| Test or case | What it demanded | What is demanded now |
| --- | --- | --- |
| `ReplyStories`, a page; the checker's `page_written` (R72) | A write that gets an HTML page completes with `null`. | It is in doubt, and is sent once. |
| `PagesTest`, six tests of counts and cursors | A 404 ends a list if `next` seems to count and the last page is still there. | No 404 does, unless it is the tool's `end`. The tests of expired searches stay. |
| `SharedReadsTest`, `PagedSortTest` | Two orders of arguments share a call, which has them sorted. | Each order has its own call, as written. |
| `DialectsTest`, an empty list | A write of the original dialect leaves without it. | It fails unsent in every dialect. |
| `ReplyReaderTest`, an unknown charset | It fails the read. | It does if the bytes are not UTF-8. |
| `FormerKeysTest`, one row | A key `k/null` has no former spelling. | No such key is made. |
| `UnsentArgsTest` | Its rows with whole objects expect a refusal when they are applied. A DELETE with a spare field and an absent one fails whatever their names, and a name that the tool's `outcome` asks for is sent whatever its spelling. | Overturned by F63's ruling that nothing is judged by likeness. Its two marked tests are rows now. |

## Checks that failed with no broken promise

| Check | What was wrong | What it demands now |
| --- | --- | --- |
| `HoldRules` | With no fault it gave a write 1 s to arrive after a hold, where docs/promises.md gives a worker 4 s. One came after 1.6 s. | 4 s with no fault, and as before with one. This is looser, to the promise and no further. That no write is released during a hold is still checked exactly, here and in the simulator. `ExcusesTest` pins both sides of the bound, and `CheckerTest`'s late write moved from 2 s to 4.1 s. |
| `ShortRunTest`'s upgrade | It rolled from c462a9c, whose deposed leaders could pass `max_concurrency`. That is the best lead for its one failure, and was not proved. | It rolls from 467f7b0b, and the excuses for older leaders and formats are gone. Holds, stalls, rates, `Retry-After` and shared reads are now judged throughout the upgrade. Stricter. |
| `LeadDuringAppendTest`, a deposed leader | Its leader was a majority by itself, so it could commit its last entry before it was deposed, and then rightly answered `Mismatch`: 8 times in 400 on two cores. | The group has a second member, which is dead. The assertions are the same, and it still fails without the fix of F111. |
| The checker's V89 | It charged a whole backoff to `retry_for`, though the power was cut 0.2 s into it. A new leader cannot know how much of it had passed. | In a gap that outlasts the backoff, the cluster's delay begins when a coordinator stops. Looser by at most one backoff for each such stop. |
| The checker's R71 | It promised more than docs/reference/tools.md. | Only time in which the worker ran counts. V54 is unchanged. |

A model that wrote none of these accepted each, by reading. It noted that a write released up to 3 s into a hold, whose turn came before the hold, now passes on real processes,
and that V89 counts the stop of any coordinator, since the checker does not know which one leads.

## Pauses, and three rules of the simulator

With only the new rules on 467f7b0b, the four seeds below pass, and the three that were the product's fault still fail.

| Test or rule | What was wrong, or has changed | What is demanded now |
| --- | --- | --- |
| `ReadRules`, why a read may fail (seeds 30050384, 30053157) | It judged a pause by the `retry_for` of the refused call, though that had since been cut. | A definition of the same request counts too, if it came before the pause ended. Any other failure is judged as before. |
| `RetryRules`, crowding (seed 30117746) | It knew only of guesses that had been sent. A leader counts one that waits at its worker too. | A guess counts from its order. |
| `PaceRules`, `Retry-After` (seed 30011919) | It blamed the leader for a hedge that was ordered before the 429, and then waited for room at its worker. | A call is judged as it reaches its worker, both ways: a wait there no longer hides an early order. Stricter too: under one leader, a guess's pause counts, and so does one from before a change of the tool's limits. |
| `RetryRules`, crowding again (seed 42179566) | A guard counts a hedge as a guess, and the rule did not. | Either counts from when a guard admits it. Stricter too: nothing is excused in a seed with no guard. |
| `RetryRules`, what a retry is (seed 43046684) | It took the serial run's first attempt for a retry of a hostile planner's read under another barrier. | A retry has the same barrier. |
| `RetryRules`, hedges (seeds 44061793, 44125138, 44125359, 44275600, 44284759) | The rule always meant to leave hedges out, but knew one only if it left while its first attempt was open. Seeds with no guard showed that, once they had lost their excuse. | A call that reached its worker while an earlier one was open is no retry, and its own failure starts no retry time. |
| `RetryRules`, a read with a step's `timeout` (seed 45129816) | The retry was ordered at that time-out, and waited for room at its worker until the first attempt had ended. The rule charged all of that attempt. | Where workers can be short of room, it charges the attempt until its retry was ordered. A first version charged only the step's `timeout`, which was looser than the promise. |
| `ReadRules`, a failure under skewed clocks (seeds 45154367, 45270496) | It counted `retry_for` from the turn as a later leader had dated it, with that leader's allowance for skew. In true time the steps had tried for 20.9 of 20 s, and 1.2 of 1 s. | Under skew it counts from the step's first real call after the last commit, if that was earlier. |
| `PaceRules`, a refusal that a bug took with it (seed 42287957) | A planted exception struck the leader as it heard a 429, and the workflow was set aside with that unlogged. | Excused only if the pause is in no log and a leader has thrown since that call. Stricter too: a logged pause is judged under every leader and definition. |
| `WriteStepRules`, a resumed step's failed item (seeds 16744, 42022311, 42268038) | It looked to the parent only if a cancel or a deadline had cut its step short, and not if it had ended while set aside. | The item must be among those that the parent's log holds, and the parent's attempt must explain it as before. |
| `WorkerRelayTest`, a read that nobody wants | It asked for a relay, which [was undone](bugs/F413.md). | `CutOffJobTest`: the job is cancelled, and its place is freed. |
| `RetryTimeTest`, an early pause while its workflow rests | It demanded that the worker keep the refusal. | Stricter: the pause holds though no worker has it. |
| `HeldPauseTest.endlessOnesAreBoundedInBytes` | Refusals had 8 MiB of their own. | They are within the 32 MiB of all results. |
| `InheritedRetriesTest` and `RateThroughFaultsTest`, in format 2 | No shard is led in that format. | Removed. The same stories run in the newest. |

## Workers' trust, and tokens after a restore

| Test | What changed | Why |
| --- | --- | --- |
| `FingerprintsTest`, two in `RotatedSecretTest`, one in `SecretInBytesTest` | Deleted, or cut to the part that remains. | They tested the copying of digests between nodes, which is gone. `SecretInBytesTest` now demands the resend from the log alone. |
| `WriteAsGivenTest`, two stories of F25 | Moved into `SecretInBytesTest`. | The one that was marked as failing now also demands that the write is never doubted. |
| The case `founder-captures-workers` | It no longer runs as written. | It waits for a coordinator that is restarted alone to hear workers. That one has no catalog, so it leads nothing and cannot judge a worker's token. `FounderTest` checks the same with a worker that holds the cluster's. |
| `RouteTableTest` | Its walks over the roles leave out `worker`. | Every route must answer that role with 401, which its first walk checks. |
| `RestoreTest`, `StoredFormatTest`, the fault run's drill, the checker's restore | They keep or drop the backup's tokens before they release the cluster. | The release is refused otherwise. The first and the last also demand that refusal. |
| `ExpressionsTest`, `DialectsTest` | Five rows that showed `7 == '7'` as false, `"9"` as the greatest sample, or the old error for `'7' > 1`, use other values. | Overturned by Z3's ruling. `MisreadNumbersTest` demands the error for those values, in both dialects. |

## Resolved outputs, older keys and notices

| Test | Change | Why |
| --- | --- | --- |
| `aWriteThatWasAppliedCommitsWithThePersonsOutput` | A `null` that is read must get 400, and is then forced. | The contract's correction (Z8). It checks the same afterwards. |
| `KeyAcrossReleasesTest` | Rewritten. It expects a doubt wherever it expected an inferred share, and its five marked stories are gone. | [A person now decides](older-keys.md). No story accepts a lost or a repeated write. |
| `FormerKeysTest`, `VacantSpellingTest` | Deleted with their code. | One story keeps the answers that a leader of 0.2 needs. |
| `OlderDoubtsTest` | It stores what 0.1 left, and no longer runs in that format. The story of G4 expects a doubt. | Its two histories are stored alike, so neither sending nor sharing is right. |
| `RestoreTest`, F321 | It expects a doubt, and no write. | Now a stated limit. |
| `RestoredSecretTest` | It demands the old key, where the marked story demanded a new one. | A new key repeated pages ([F414](bugs/F414.md)). |
| `DeadlineTest` | Two stories of the tenth are gone, and the marked one must pass. | Stricter: such a write waits for no guess at all. |
| `SmallServerTest`, F62 | The server's limit is declared, and the test must pass. | It was expected to fail. It now tests the cure that promise 5 names. **Weaker**, says a second reader: the undeclared server has no test now. |
| `ItemLogTest`, `NextStepsTest`, `RedefinedWriteTest` | Their parts that ran in formats 1 and 2 are gone. | No shard is led in those. |
| Fault runs, `ENTRIES_NEVER_CHANGE`; the checker's `end` event | Ended states are compared without `undelivered_notices` and `resolved_later`. | Both come after the end by design (J6, J2). All other fields are compared as before. A second reader accepted it, and notes that no fault run judges those two. |
| `MisreadNumbersTest`, two rows | `7 / 2 > 3` was false, and `validate` passed it. Now it must fail, and be listed. | Overturned by [the wider ruling](numbers-and-text.md#quotients-that-meet-integers). Stricter, says its author. |
| `ValueStories`, one row; the checker's R11 | `7 == '7'` was false. The story now compares the two types, and the checker demands an error, and false for `7 == '8'`. | Overturned by Z3's ruling. Both still show that a number and a text stay apart. |

## Writes side by side

The simulator's rules that a write is its step's next item, that nothing follows a failed step, and that a resume inherits all but the last step now speak of a group's turn and batch. For other steps they are as before.
A third of its scripts may have groups, so those seeds have changed. One such seed showed that a write which fails for want of its pool's worker can begin and be forgotten in one batch, so `WriteStepRules` no longer asks for its logged order.
Three more showed that it judged a resume's inherited member again, by later times. One that the parent committed with the same error now counts as judged.
In the fault runs one workflow in 13 now runs `declare`, which `GroupRules` judges.

The simulator's `PoolRules` finds "has no worker" anywhere in an error, since a list's error has a prefix. It counts from the step's turn, which the replies of other items had moved. Both had failed correct runs.

The simulator's `Exchange.isRequestOf` compares `pool` as it does `url`, since [one address in two pools names two servers](bugs/pause-across-pools.md). A `Retry-After` binds the calls of its own pool as before.

`AtOnceRules` judges an item that a failed step names as in doubt as a doubt, even if it has not left yet. It had failed a correct run: see bugs/doubted-item-sent-late.md.

## A leader elected in mid-change

`MembershipTest.aLeaderElectedInMidChangeCannotSplitTheGroup` failed once in CI with c leading, before its story had begun. No vote for c passes once its rules are set, so c was elected while d started.
It now gives the lead back to a before it drops any entry. Its checks are the same.

## The copies of older receipts

`GrowthFactsTest.theCopiesOfOlderReceiptsFitTheAdvisedDisk` was expected to fail. It forced a growth that a node [now abandons](bugs/FD2.md). Its successor checks that the same 32 receipts are found not to fit.

## A long poll among a group's doubts

`GroupDoubtsTest.aLongPollOutlastsAChangeOfDoubtsThatLeavesTheStatus` [could wait for itself](bugs/test-calls-its-own-event-loop.md). It now resolves at the coordinator, and not over HTTP. The poll and its check are the same.

## A deadline's error

It now names the step or the lock that was waited for. `UndoingTest` and the fault runs' `History.missedDeadline` match the whole of the new text. The latter still takes the old one, which release 0.2 writes during an upgrade.

## A list's row after a growth

`EveryFactMovesTest` compared these rows byte for byte. One now holds the address of its labels, which is its own store's. The test compares all the rest, and the labels at that address.

## A read that arrives after its holder's end

Fault run 40002 broke the new rule for locks once. A holder was cancelled while its first read was on its way. That arrived 0.2 s after the end, and 21 ms after the next holder's.
The rule had taken the order of arrival for the order of holding. It no longer does so for a workflow that committed no step, and was not seen live after the other's first call. The order of submissions still binds that one.

## A hedge of a joined call

| Test | Change | Why |
| --- | --- | --- |
| `PaceRules`, seed 54212 | In a poll or under a deadline, a refused attempt also counts as a hedge if another workflow had the same shared call open. That is looser, for shared tools only. | The manual says that such a step does not wait out a hedge's `Retry-After`. The oracle looked for the first attempt only in the same workflow. |

## Checks and `on_end`

| Test | Change | Why |
| --- | --- | --- |
| `EndRules`, seeds 52836 and 57281 | An `on_end` that found no worker may be only forgotten and reported in its end's batch. Its status is unchecked there. | While the log stalls, it begins and gives up within one batch. |
| `SettleRules`, seed 53450 | A check may ask for any key that its write was released with. A find is judged as before. | A paused worker asked after the write had turned out unsent, and had got a new key. |
| `SideLoad` | Its apply is tried again after a 404. | A node of the last release has no such route. |
| `OnCallTest`, the doubtful message | It counts only that step's posts. | The doubt's own notice raced with the count. |
| `TestCommandTest` | It counts the examples' test files. | It had their number written in. |

## A story that could miss its start

`MembershipTest`'s leader that is elected in mid-change failed once in CI. By its last status, c had missed a probe of 150 ms, so it was removed before d joined. That story now has an election time-out of 1 s. No assertion changed, and its planted bug is still caught.

`FullDiskTest`'s log for an absent replica [counted on quick snapshots](ci.md). It now slows them, and small entries follow the large ones. Its bounds are the same.

## Three rules made strict again

| Test | Change |
| --- | --- |
| `PaceRules.hedgesAJoin` | It also needs the planner to have asked for a hedge of that very version, and the gate to have admitted it. So a first attempt that only overlaps another's call is bound again. |
| The fault runs' `LockRules` | A cancelled workflow counts as live until its first cancel was asked for. So a waiter that reads and is then cancelled is caught, though nobody polled it. |
| `PoolRules` | A call's wait begins no sooner than its lock's win, and the end of each step, batch or item that must come before it, failed ones too. |
| `GlimpseRuleTest`, a guessed skip | The early call now has `no-cache` too, as a scout has. |

## A check under a key that no attempt had

Seed 10521 broke `SettleRules`. A doubted notice turned out unsent, took its tool's new definition and so a new key, and found that tool's pool empty. Once doubted it may not fail, so it was checked, as the contract says.
The rule knew only the keys of released attempts. It now also knows the write's logged key, and still no other.

## Two wrong rules in 70,000 new seeds

| Test | Change | Why |
| --- | --- | --- |
| `PoolRules`, five seeds such as 70011872 | A read's items wait side by side in serial mode too, as before the rule was made stricter. | That mode takes one step at a time, and not one item. CI's 52,000 seeds had not shown our mistake. |
| `AtOnceRules`, seed 70013844 | An inherited item is judged by the earlier run's attempts. | One that was applied with a reply that is not JSON was taken for a failed one, since the resume had not sent it. |

## A restore's doubt has no intent

Seeds 50208233 and 50255010 broke the oracle. It numbered attempts by their intents, but took a person's word by the write's own count, which has a restore's doubt too.
So the next real attempt passed for one that had been called not applied, and its item, whose reply was no JSON, for a failed one. A word now covers only the intents that were logged by then, which is stricter.

## Overloads that fed themselves

| Test | Was | Is |
| --- | --- | --- |
| `LinkPlanTest` | A stranded worker dials all 24 within 8 s. | It has 14 then, and all within 33 s. |
| `WorkerSubsetTest` | All 32 workers are down to three links. | Exactly so for 30. The first two had dialled every coordinator, and [keep their links longer](link-storms.md); `LinkPlanTest` shows such links end. |
| `DiagnosisTest` | A wait of 70 ms for a core is starvation with no delay of real work. | It needs that delay, or a longer wait. Both are asserted. |
