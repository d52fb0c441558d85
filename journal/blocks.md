# Blocks: `include` and `repeat`

**Problem.** An agent's loop took 124 generated lines, and a runbook could call another only as a child that no cancel or guess reached. Guesses had to cross a block as if it were written out.

## Options

Only the chosen ones were built.

| Question | Options | Choice |
| --- | --- | --- |
| A block's inputs, output and rounds | Hidden steps that hold them: one slow argument holds back every included step, and the planner must see through them. Rewriting CEL: a value that is used twice doubles the text at each level. | Each reader works them out (`Formula`), narrowed to its own path. The planner sees only real steps. |
| A round that does not run | A hidden record for each step: `after`, `from`, event ids and lists must all count around them. | No record. `Progress.passed` counts them, and `Prefix.entryOf` maps a step to its entry. It is logged, or a new leader would take a begun write for an orphan. |
| The included sources | `Program.includes`, as reserved: versions, digests, retired versions and `callers` would each need it too. | A field of the stored source, which no author may write. Versions, backups and growth did not change. |

## Rulings

| With | Ruling |
| --- | --- |
| A false `if` | An include's steps are shown as skipped. A repeat has no entries, since no round runs. |
| A block's own failure | No entry, and no step's `on_error` catches it. It undoes, even for the last step's output. A resume meets it again. |
| Literal inputs that cannot fit | The contract fails the workflow, so `PUT` takes them. `validate` warns of a stray name. |
| A deadline or a cancel | Rounds that do not run are passed even then. Seed 602 had failed a finished workflow "at" such a step. |
| A hold | `included` in `Write.Order` and `KeyMessage.Claim`. It covers undos, and a held write takes no key. |
| A notice | It sees the rounds that have begun, and `null` for an include that has not ended well. |
| `resolve`, `settle` | The output is tried on block expressions too, and as the last round's if a `while` is open. |
| A tool that changes with an included runbook | 409 unless the includers come too, since their old copy would meet the new request. |
| Recursion | Refused through the stored copies and through today's definitions. |
| Guessing switched off for an included runbook | Not heeded. Its tools' settings are. |
| A dry run, lock, preparation, restore or growth | Nothing of their own. |

## Measured

`WrittenOutTest` runs generated runbooks beside a twin that other code writes out. In serial and parallel mode, each call leaves in the same millisecond.

`rigs/bench/agent.mjs`: three coordinators, two workers and a scripted model, 300 workflows a row, cold runs included. Mean seconds, parallel → speculative.

| Seed, cores | `investigate` | Written out | The shape of `agent` | Written out |
| --- | --- | --- | --- | --- |
| 5, 10 quiet | 8.33 → 7.03 | 8.32 → 7.00 | 7.34 → 3.17 | 7.34 → 3.06 |
| 6, the same cluster | 8.50 → 7.26 | 8.50 → 7.23 | 7.31 → 3.53 | 7.31 → 3.50 |
| 7, the same cluster | 8.05 → 6.77 | 8.05 → 6.76 | 7.32 → 3.83 | 7.32 → 3.68 |
| 8, 4 shared | 8.66 → 7.63 | 8.65 → 7.64 | 7.38 → 3.52 | 7.38 → 3.99 |
| 9, 4 shared | 8.74 → 7.66 | 8.74 → 7.61 | 7.29 → 4.65 | 7.29 → 5.54 |

On quiet cores a block keeps 96 to 100% of the saving. The last two rows are void, since the machine was overloaded.

Once each, on the quiet cores: 2,048,000 steps are refused in 4 ms. 2,000 rounds are applied in 0.7 s, against 1.6 s written out, but with an instant tool they ran in **4.0 s against 1.7 s**. I did not profile that.

## What failed

- A step first depended on its round's `while` beside its own inputs, so the planner counted those odds twice. On overloaded cores the example then saved 0.87 and 0.92 s, against 0.97 and 1.03 written out.
  In simulated time it was 1 to 3% *faster* than its twin, on four seeds, and I did not find why. Now a step that reads its own round asks nothing more. Three of those seeds then equal the twin to the millisecond, and the fourth is within 5 ms.
- Each round first parsed its expressions anew for the planner. On overloaded cores, a first submission of 1,000 or 2,000 rounds got 503s. They now share one parse: the first run of 2,000 rounds takes 0.2 s of CPU, against 1.3 s written out, which ran first in that JVM.
  1,000 rounds that each read all earlier ones still take 1.2 s, on the leader's thread.
- [V5](bugs/V5.md).
