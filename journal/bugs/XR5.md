# XR5. Successes at the head of the queue keep a page in a storm's midst waiting (open)

Found by the tester of [UC5](UC5.md)'s second fix, a model. It is what that fix leaves.

- **Shows.** 240 workflows got 429, while one older or `high` page a second succeeded. In two of five runs, three of six pages in the midst got no attempt in 45 s. Before that fix, all six were lost.
- **Cause.** Any success from the head restarts each call's patience in `Refusals.hasHeldTooLong`. We took it for a sign that the whole queue moves.
- **Fix.** None was tried: it was found after the last change of code. The tester suggests a cap on the wait by the call's own deadline. That also sends a really overloaded tool more calls.
- **Test.** `RefusedWorkflowTest.thoughEvenThenBeforeItsDeadline`, marked.
