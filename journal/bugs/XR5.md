# XR5. Successes at the head of the queue kept a page in a storm's midst waiting

Found by the tester of [UC5](UC5.md)'s second fix, a model. It is what that fix left.

- **Showed.** 240 workflows got 429, while one older or `high` page a second succeeded. In two of five runs, three of six pages in the midst got no attempt in 45 s. Before that fix, all six were lost.
- **Cause.** Any success from the head restarts each call's patience in `Refusals.hasHeldTooLong`. We took it for a sign that the whole queue moves.
- **Fix.** While [most attempts get 429](GX2.md), and whatever the head does, a call that has waited 3 s leaves without a place once a tenth of its time to the deadline is left, or 3 s. The gate looks for such calls twice a second.
- **Not chosen.** A cap at a third or two thirds of that time. At a tool that is really overloaded, an attempt starts the `retry_for` of a step that the queue might still have served.
- **Left.** The steps after it have only that tenth. A call that comes with under 3.5 s left may still get no attempt.
- **Tests.** `RefusedWorkflowTest.thoughEvenThenBeforeItsDeadline`, which was marked, and the one after it. All four cases failed before. With GX2's fix, the tester's case paged all 18 times, in each of two runs.
- **Cost.** An overloaded tool gets more calls, and a step with a short `retry_for` can fail on such a 429 in its last tenth. In virtual time, at the real gate, with a tool that takes 0.5 s a call, answers 429 past its places, and `deadline: 45s`:

| Places | Workflows | Completed, before and after | Lost with no attempt | Calls |
| --- | --- | --- | --- | --- |
| 5 | 200 in a second | 200 | 0 → 0 | 306 → 306 |
| 5 | 500 in a second | 460 | 37 → 0 | 704 → 825 |
| 5 | 1,000 in a second | 455 | 541 → 0 | 696 → 1,833 |
| 5 | 15 a second, for 2 minutes | 1,633 | 17 → 0 | 2,458 → 3,537 |
| 20 | 50 a second, for 2 minutes | 5,997 | 0 → 0 | 8,998 → 8,998 |

Those figures are from before GX2's fix. That model retries until the deadline and has no `Retry-After`, which is why it missed GX2.
