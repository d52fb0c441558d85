# KN44: tests that were never seen to fail

- **Found by.** The review of the third release. [An earlier pass](../second-reading.md) tried the codec's tests, `GrowthStagesTest` and `PreparationTest`.
- **Method.** Each branch of the code under test got a switch that negates it. For each test method, the branches that the fewest other tests reach were negated first, one at a time, until an assertion failed. That shows only that a test can fail: for a few, the branch was far from their point. The rest got a change of the source that breaks what their names say.

| Tests | Methods | Failed for a negated branch |
| --- | --- | --- |
| The planner, the predictor and `AlarmsTest` | 97 | 77 |
| `CadenceTest` | 3 | 3 |
| `GrowthFactsTest`, `GrowthAdviceTest` | 20 | 20 |

Several of these changes were made in one build.

| Change of the source | What then fails |
| --- | --- |
| `Tool.mayBeCached` is false. | The other four of `CachedGuessesTest` |
| An example's keys are sorted. | `GuessedKeyOrderTest` |
| `TablePredictor.load` keeps nothing. | `savedTablesGuessTheSame` |
| A word counts for a theory though it never changes. | `aWordThatAllNamesShareIsNoEcho` |
| `Echoes` does not look whether a clue is there. | `oddNamesAreHarmless` |
| `WorkflowPrices.allows` ignores the switch. A latency is known after one call. | The two `nothingIsHedged` tests |
| `forget` leaves the records, or the latest replies. | `aDeletedNamespaceIsForgotten`, `notOnceItsNamespaceHasBeenDeleted` |
| Every node keeps what it overhears. | `aNodeThatIsNotItsHomeKeepsNothingAndAsksWhenItRunsIt` |
| A call's name leaves out its arguments, or its namespace. | `notForOtherArguments`, `notInAnotherNamespace`, `nothingCrossesANamespace` |
| A topic leaves out its pools. | `toolsThatMoveToAnotherPoolLeaveTheirLessonsBehind` |
| An alarm is not cancelled; turns are left when a tick stops; only one thread serves. | The three of `LeaderThreadsTest` |
| A prepared alert is not noted; any runbook may be prepared; a preparation submits. | The three of `PendingAlertsTest` |
| A leader ignores the number of shards that it is asked by. | `aLeaderRefusesAQuestionToAllShardsByTheOldCount` |

## Three could not fail as they should

| Test | Why | Mend |
| --- | --- | --- |
| `oddValueCostsAtMostItsGuess` | A leader goes on without a planner that throws, so the exception was lost, in every test that uses `Drill`. | `Drill` fails on it. |
| `listOfRepliesThatAreAsDeepAsTheyMayBeIsLearnedLikeAnyOther` | It passed with nothing learned. | It demands the guess. |
| `GrowthTest`'s story of two growths | It passed though no applied key was copied. It had one key, which need not move. | It has twelve. |

**Not shown.** `writeThatStallsIsNeverHedged` survives each negated branch of the planner, which never sees a write. `GrowthTest`'s four long stories and the tests in `e2e` got no mutation of their own.
