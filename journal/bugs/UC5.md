# UC5: a storm of refused workflows still starved younger pages (partly open)

- **Found by.** A tester of the fixes, a model.
- **Showed.** 120 workflows paged a recipient that got 429. Six later pages to others got no attempt in 60 s.
- **Cause.** After [TC7](TC7.md), workflows took turns, but a new one came last. It waited 3 s for each refused workflow on its coordinator.
- **Fix.** Every other turn goes to the youngest workflow.
- **Not chosen.** To serve first those that were never refused. Most of a storm queues before its first attempt.
- **Still open.** A page with refused workflows on both sides waits for its turn. Nothing tells it from them but a call, so only more calls at a tool that refuses them would help.
- **Test.** `RefusedWorkflowTest.alsoBehindAStormOfRefusedWorkflows` failed before. `andInTheMidstOfOne` is marked.
- **Cost.** Such a page's turn comes half as often as after TC7 alone.
