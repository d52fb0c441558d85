# PC7: jobs' large results were dropped on their way, without end

- **Found by.** The tester of pools and connectors, a model.
- **Showed.** Of 20 searches over a slow line, one had completed after 115 jobs.
- **Cause.** A result that is no longer kept for a new leader may still be crossing the link. The answer to a renewal called it dropped, and overtook it.
- **Fix.** A renewal gets no answer while the result is on its way.
- **Cost.** None.
- **Test.** `WorkerStateTest.aJobIsNotCalledDroppedWhileItsResultIsOnItsWay`.
