# A second reading of the checks that changed after 8abbe8c3

A model that wrote none of these changes read them, up to cf110d06. It built and ran nothing.
It asked of each changed test or rule whether it is as strict as before, and as the promise.

| Change | Verdict |
| --- | --- |
| Simulator, `RetryRules.mayBeCrowdedOut` | **Looser than both.** See 1. |
| Faults, `ReadRules.followsALostFailure` | **Wider than its reason.** See 2. |
| Faults, `WriteRules.mayBothHaveWaitedUnread` | **Wider than its reason.** See 3. |
| Checker, V89 and V53: 429s after guesses | Looser than before, as the manual is, and **a little more**. See 4. |
| Checker, V75 and `half_gzip` | V75 is unchanged. V163 demands the doubt, and `late_gzip` keeps the old case. As strict as the manual, but see 5. |
| Checker, V23 | Looser, with reason: it looks back from the last answer that showed no doubt. No self-test pins that. |
| KN28, KN29, KN33 | Unchanged since [the last reading](second-reading.md) |
| KN30 | Stricter: a shard that kept its term gets no excuse for a stop. |
| KN31 | Stricter in all four parts. Any wait for room in the namespace still excuses an attempt. |
| KN32 | Stricter. A false `failed` goes unseen where a runbook has several notices. |
| The planted `fail-on-an-early-error` | The same bug, on the changed line |
| `Drill`, `GuessingTest`, `GrowthTest`, `SwampedServerTest`, `SmallServerTest`, `CostlyRepliesTest`, `SideBySideTest`, `ThrottledByGuessesTest`, `ConflictTest`, `ExpressionsTest` | Stricter |
| `CommitRuleTest`, `CallAccountingTest`, `TextPiecesTest`, `PoolsTest`'s resend | They follow a fix, and are as exact. |
| The marked tests of NR2 and SI1 | Replaced, in `HungTokenServerTest` and `PipeKeeperTest` |
| `GrowthFactsTest`, FD2 | **It checks less.** See 6. |
| `WebhookTest`, `SlowAnswersTest`, `CopyRoomTest`, `PiecesTest`, `FailingPlannerTest` | The same checks |

`Remarks.waits`, `Restore.setBackTo`, the share of tokens and the new `split` wait for format 5. A write's `overdueMillis` does not, but is a field of format 2 that older workers use only for reads.
The README's ids match the marks, though no marked test shows UC4's joined text. The changes add no machine path, and no diary outside the journal.

## Objections

1. **The simulator charges no throttled write once anything has been guessed**, at any server and however long ago. The manual gives one minute, after that server's guesses. A write that retries 429s past that now passes this rule. Reads had that excuse already. It needs a cap.
2. **`followsALostFailure` asks for no lost leader.** Nor does it ask that the optional read went unanswered. One probe of 500 ms anywhere in the span is enough, where [its page](bugs/starved-tools.md) speaks of 15 s of slow tools.
3. **`mayBothHaveWaitedUnread` has no end.** One slow probe at the cancel excuses every later resend of that key, also once the tools are prompt. Both copies should have to arrive within that slow spell.
4. **`sparedBefore` spares its last gap whole**, also past the minute, and a gap in a fault counts in `stallsBefore` too.
5. **Weaker promises.** 76b0e516 completed a write whose 2xx was unusable and no page. An unknown coding now leaves it unknown under any type. In [weaker rows](weaker-rows.md), KN12 is called mended though its test is still marked, and the unshown writes of a workflow that is set aside are open with no mark and no known issue.
6. **FD2's new tests check only the sum.** None of them shows that `Nursery` abandons the growth.
7. **The changelog has the row on sorted loops twice**, and the first gives the old advice. The row on `split` gives that too, though such a resend is now compared.
8. **Two additions to the API** are close to features: a member's `waits_for` and `reason`, and a control's `by_cluster`. Each mends a listed bug of the console.

Since then, a write's excuse ends after its minute, and both excuses of the fault rig need the tools to be slow throughout. The changelog and KN12's verdict are mended, and the unshown writes are a known issue. The rest stands.

## The three narrowed excuses, read again

Another model, which wrote none of them, read 89de24ba. It tried the fault rig's two on doctored records, and only read the simulator's. All three are stricter than they were, and none is yet as strict as its promise. No test pins the narrowing.

| Excuse | What is met | What is not |
| --- | --- | --- |
| `RetryRules` | A throttled write gets one minute, and no more. | Any guess in the run still earns it, at any server and however long ago. So does a write whose deadline cuts that minute short. Once anything has been guessed, no failure of a read is charged at all, though the manual gives a minute. |
| `followsALostFailure` | One slow probe is no longer enough. | It sums probes whose spans overlap, since each lasts a second past its answer. Ten probes of 0.5 s, within 7 s, passed for 15 s. It still asks for no lost leader and no unanswered read: that record had no fault but the probes. |
| `mayBothHaveWaitedUnread` | Objection 3. A copy that arrives after the slow spell is no longer excused. | A resend after a 429 is excused, and so is one in a spell of 1.5 s, though the reason is a time-out of 3 s. |

The last can also fail a right cluster. It wants one probe to cover both the cancel and the copy, so two that overlap excuse nothing. Joining probes into spells would mend that, and the sum.

## The changes from 3c7b8d2c to 5ee8a714

The same model read these, but for its own to `Story`, `MoverTest` and `TutorialTest`. It ran only the old `OutputCheckTest`.

| Change | Verdict |
| --- | --- |
| Simulator, a refused output | Rightly looser, since P136 demands some refusals. **Looser than that promise:** any broken expression justifies one, even before the write or apart from its output. So does any end before the last step, and with no live reader nothing is checked. It still catches one after which all goes well. It counts two readers at most, so a third sharer's refusal might fail a right run. |
| Simulator, the writes of a workflow that is set aside | Stricter from format 5 on, where an applied write must be among the items. A skipped item would count too, and the older excuse still goes by the error's words, in any format. |
| Faults, a pool in an upgrade run | More than before, when it had none. But 312a465f keeps its commands back until the upgrade has ended, so **none is checked in a mixed cluster**, even under a new coordinator and an old worker. |
| V38's marked test | Replaced in `LateReportTest`, with the same times and the same demand. |
| `OutputCheckTest` | Stricter. The old class also passes whole, without its marks. |
| `ToolCallerTest`, a job's early submit | It follows a fix, and has more cases. That of a redirect whose reply names no job is gone. |
| `ParkingTest`, a cancelled write | It follows a fix, and checks the item's arguments but not its result. |
| `StretchedTimesTest`, a lead that was ended | Stricter, at both edges of the window |
| The tests of UL1, UL3, UC5, V89 and too-slow-a-line | Only their marks are gone. |
| `StepOrderTest`, `ReadBudgetTest`, `PiecesTest`, `CommandOutputTest` | The same checks |

## The changes after 92c5f46e

A model that wrote none of them read these. It built and ran nothing.

| Change | Verdict |
| --- | --- |
| `RetryRules.isHedge` | Rightly looser for real hedges, and stricter for a retry that only overlaps. **Weaker** in two small ways: it takes the product's word for a hedge, and its match has no workflow and no longer leaves writes out. As before, a hedge's failure wipes all the time spent, where P75 spares only its own. |
| `RetryRules`, a poll's rounds | Rightly looser: a new round is no retry. |
| `PlantedBugs.met` | **Weaker** by one throw. The excuse goes to any notice that threw in a load, also a logged one, and outlives the term. It should end with that term. A notice that always throws is still caught. |
| The rare seeds | Stricter, since six have lost their mark. The marked one takes any violation. No seed pins its story, so a later change to the core can leave it testing nothing. |
| `followsALostOutcome`, a failure | Stricter: it needs a fault that moves leaders, and counts overlapping probes once. It still asks for no unanswered read. |
| The same, a success | A new excuse, and right by P14, since a real reply is no guess. **Looser than that promise:** it takes a reply of any age, and a call that left after the failure was committed. It should ask that the call came before that. |
| `mayBothHaveWaitedUnread` | Stricter, by its 3 s, and rightly looser across probes that overlap. A resend after a 429 is still excused. |
| `norDoesABurstOfSmallWrites` | As strict. It has 200 writes of the same size, and one item in doubt makes its step `in_doubt`. Neither shape checks that the line was ever full. |
| `GroupDoubtsTest` | As strict. The class's other tests resolve over HTTP. |
| Dead ports in `ClusterTest`, `HttpCallsTest` and `NamesTest`; `ScriptedTool`; `FreePorts` | The same checks, on ports that are sure to refuse |
| `PoolsTest`, `LinkOrdersTest`, `RefusedWorkflowTest`, `ExcusesTest` | The same checks, more cases, and XR5's mark is gone. |
| `send-a-held-write-that-waited.patch` | The same bug, on a line that has moved |
| `Site`, `LocalCluster` | The same checks. They print more when they fail. |
| `ClockJumpTest`, without libfaketime | As strict: the same steps and checks, which fail if the clocks do not move. Files' times no longer move, but no node starts during the jump. **Nothing shows that the old test was wrong**, so the start that hung is a known issue. |

Since that reading, `isHedge` excuses no write, and a lost success is no excuse once an answer has shown the failure. The other objections stand.
