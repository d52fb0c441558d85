# What is open in 0.4, after the new mechanisms and the merge

The README's known issues and [the testers' leads](testing-0.4.md) are not repeated here, but for those with a fix left to try.

## Wrong answers and needless doubts

| What | Next |
| --- | --- |
| An empty 204 under `text/html` puts a write in doubt, as the rule for empty pages asks. | Flask and PHP send it by default. Exempting a 204 needs a change of that rule. |
| Copies in another namespace, or in another shard during an upgrade, [are not seen](asking-about-copies.md). | |

## Slower than 0.3

- At the peak, [the wait and the workers' CPU](cost-of-the-merge.md).
- Once one tool's failures show a server full, healthy tools at that host lose their early reads. Five of `ContractTest`'s stories met this, and now have servers of their own.
- With no queue after 429s, [p99 rises](no-invented-queue.md) by 38 to 65%.
- A pool's token [is held for a round trip](staging.md), which slows a tool with `max_burst: 1`.
- Scouts gain 1.17 after a minute, where they gained 1.44 before the merge. Both reach 1.46. [Each cure that was tried](proving-room-sooner.md) puts more writes in doubt.

## Checks that are due

- The fixes of KA1, KA8, KB7, KC1 and KD1 to KD4 have had no tester. Nor have KA2 to KA7's and KB1 to KB5's, which their finders wrote. KD1's and KD2's have not been shown whole on real processes.
- A second reader found the changes that came with KA1's fix to `LostMajorityStoriesTest` and `MarkTest` as strict as before, or stricter. [Seven other checks](changed-checks-0.4.md) stay weaker, above all the oracle's rule on retries.
- Not run on the merged code: most of the outside cases, the whole checker, a long fault run with partitions, clocks and disks, `bin/test` on 2 cores, and 100,000 new seeds on one commit. Of 2,000 starts of a cluster, 24 ran.
- Many new unit tests were not seen to fail without their change.
- Format 6 has no fixture yet. The fixture of format 5 is of exactly 4cd04b30's records: none changed after it was written.

## Whole runs of CI

| Commit | Took | Failed |
| --- | --- | --- |
| `eefa9a5e`, beside other work | 32 min | Lint, shellcheck, two seeds (18575 and 25377, both bugs), a planted patch, `ContractTest` and `FiguresTest`. All are mended, `ContractTest` by a change of the test. |
| `49e82299`, beside other work | 26 min | The upgrade from `76b0e516`: [a 500, now mended, and a stall of 9 s, which is not](bugs/status-of-a-starting-node.md). |
| `2b6af956`, alone | 24 min | Nothing: 6,319 passed. |

## The outside cases on `2b6af956`

97 of them ran once, ten at a time, and 94 held, among them all 15 of `early`, `reports` and `firstmonth`. `forkline demo` ran beside them, with no mismatch.

| Case | Why it did not hold |
| --- | --- |
| `clients/silenced-alert-runs-again`, `known/founder-captures-workers` | They [cannot hold](final-cases.md), and did not on 0.3. |
| `calls/cancel-deletes-the-collection` | Its job must start on a guess, which [now needs `uncached`](bugs/VW1.md). A copy with that one field held. Nobody else has checked the copy. |
