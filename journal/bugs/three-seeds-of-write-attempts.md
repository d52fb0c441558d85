# Three seeds that were left when writes became lists

[A million seeds](../write-attempts.md#how-it-was-checked) left three that broke a rule. Each was traced. In each the product kept its promise, and the oracle asked for more.

| Seed | Shows on | What happened | The rule now |
| --- | --- | --- | --- |
| 975911 | `9b9ca21d` | A read left 3 ms after its turn came, and hung. Two leaders later, its tool's `fresh_for` went from 0.3 to 2 s. A new leader dates an inherited turn as late as the clocks allow, here by 1 s, and kept the call under the new value. The oracle held that date against the old one. | A deposed leader's call may also be fresh by a later definition with the same request. |
| 657717 | `9b9ca21d` with `fbcf8331`, `c8e2e2e0` and `5b3b7a26` | A resumed workflow had inherited one member of a group. Its deadline passed after it had won its lock, and before that was committed, so it still took no step. It ended just as it does while it waits for the lock. | The excuse for a wait at the lock lasts until the workflow has begun a step. |
| 747162 | `ca876437` | A resend was due within `retry_for`, and then waited 1.8 s for an overdue guess at its server, [as writes do](../writes-and-later-calls.md). The oracle charged that wait to the hung attempt. | If a guess outlasted the attempt, and the resend left only after it, only the step's time-out counts. |

`SimulationTest` runs the last. The others tell other stories by now, so each was replayed on the code that shows it: it failed with the old rule, and passed with the new.
