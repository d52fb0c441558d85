# KN45: the checker's V29 failed a right answer

- **Found by.** A whole run of the checker.
- **Showed.** A failed workflow was cancelled while its notice was held, and lost `undelivered_notices` once that was sent.
- **Cause.** The rule's: it compared the whole states, though promise 4 lets that field change.
- **Fix.** It compares them as the rule on events does.
- **Test.** The checker's self-test: a notice may be delivered later, and any other change is caught.

## The whole run again

`--deadly --seed 50911` ran for 70 minutes on four cores, where the checker asks for seven. They had no idle time when sampled, and from 3,100 s on CI shared them. It ended early, in its 48th episode, and so left out the epilogue `days`.
V29 held, as did every rule on loss, on repeated or guessed writes, and on isolation. Ten failed.

| Rule | Violations | Cause |
| --- | --- | --- |
| V38 | 2 | [The product](V38.md) |
| V89 | 458 | 437 were [the rule's](KN30.md). Twenty lasted over 90 s, as [the product's bug](V89.md) would have it. One of 52 s is **not traced**. |
| V75 | 1 | The checker's table expected a write to complete whose reply could hide a page. The manual calls that unknown, and V163 now demands it. |
| V23 | 5 | The rule looked 60 s back from a doubt's showing. The workers had been killed 61 to 71 s before, with every other node. It now looks back from the answer before. The record was not judged again. |
| V132 | 222 | Each was at a node that had started 15 to 107 s before. In 140 it did not listen yet. The rest took up to 16.5 s, which looks like [KN12](KN12.md). |
| V78 | 1 | After a restart of all coordinators, beside CI, none took work for 142 s. Their logs show waits for a core of 0.1 to 2.2 s. The cluster then healed by itself. |
| V77, V131 | 5, 1 | Work waited 9 to 26 s. Three came beside CI, and at two the logs show waits for a core of 60 to 76 ms. **Not traced** further. |
| V54 | 2 | They look like the cost of [P1](P1.md), as do 8 in a shorter run, all at workers that had lately started. **No trace** shows those stalls. |
| V58 | 1 | Two calls came 2.9 s apart, not 4 s, just after a worker's restart. Promise 5 allows that after a stall. **No trace** shows one. |
