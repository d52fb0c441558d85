# XP6: on a slow line, a write waited for a turn of every step that was reading

Found by the tester of the second fixes of slow lines. It came from our fix of [XP3](XP3.md), and was never released.

- **Showed.** Behind reads of about 150 steps, nine or ten of ten pages missed a deadline of 15 s.
- **Cause.** Waiting orders take turns by their step, so a write was too late each time that it crossed.
- **Fix.** A namespace's small reads take one turn together.
- **Test.** `LinkOrdersTest`, seen failing. It checks the turns, and not a page.
- **Cost.** Those reads keep their order, as they did in 76b0e516. Very many namespaces on one link would do the same harm, but a pool has one.
