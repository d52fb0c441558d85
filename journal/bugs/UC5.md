# UC5: a storm of refused workflows still starved younger pages

- **Found by.** A tester of the fixes, a model.
- **Showed.** 120 workflows paged a recipient that got 429. Six later pages to others got no attempt in 60 s.
- **Cause.** After [TC7](TC7.md), workflows took turns, but a new one came last. It waited 3 s for each refused workflow on its coordinator.
- **Fix.** Every other turn goes to the youngest workflow.
- **Not chosen.** To serve first those that were never refused. Most of a storm queues before its first attempt.
- **Test.** `RefusedWorkflowTest.alsoBehindAStormOfRefusedWorkflows` failed before.
- **Cost.** Any other page's turn comes half as often as after TC7 alone.

## The second fix

A page with refused workflows on both sides still waited. On real processes, 12 of 12 got no attempt within their deadline of 60 s.

- **Fix.** Only a call tells such a page from the storm. So it leaves without a place, once nothing from the head of the queue has succeeded for a third of its time to the deadline. Its 429 holds nobody back. One place in four also goes to the first workflow that has not been refused. All 12 then paged in 22 s, at their first attempt.
- **Not chosen.** The same for calls with no deadline. They lose nothing in the queue, and an attempt would start their `retry_for`. So they can still wait minutes behind a storm that has yet to be tried.
- **What it left.** [XR5](XR5.md).
- **Tests.** `RefusedWorkflowTest.andInTheMidstOfOne`, which was marked, and the two after it.
- **Cost.** A tool that refuses everything gets those calls too. Down at one place, the head of the queue has a quarter of the turns, and not half. No speculation is lost.
