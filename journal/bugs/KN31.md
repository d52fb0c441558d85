# KN31: four parts of the oracle were looser than the promises

Second readers found them. No product bug was behind them: seeds 0 to 51,999 pass the stricter rules.

| Part | It allowed | Now |
| --- | --- | --- |
| `PoolRules`, a list's later item | A failure for want of a worker, one `retry_for` after the step's turn | The time begins when the batches before it can have ended. |
| `PoolRules`, a move | Any other pool that the tool had ever had | Some coordinator must have had that definition since the write's last attempt. |
| `RetryRules.patienceMillis` | In seeds that are short of room, only a step's `timeout` was charged for each attempt. | All is charged up to the retry's order, unless work of that namespace has since waited for room in a coordinator. The room does not tell which workflow waits. |
| `Deed.writtenOff` | A forced word on a restored doubt also wrote off the next attempt, as in [seed 22879](seed-22879.md). | Only logged attempts count. |

Two bugs were planted in `WriteDriver`, and run on the 1,143 seeds below 8,000 that have pools. If a later item fails at once, 9 seeds fail, against 7 before. If a pool's retry always blames a move, 104 do, against 103. The last two rows got no planted bug.

A rule that no unmarked call holds an invented value was tried and dropped. The hostile planner mislabels its calls on purpose, and the real one invents none.
