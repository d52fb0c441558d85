# VW1: an early job whose submit gets a 303 is left running

Found by the tester of clients and connectors. It came from our fix of [NW2](NW2.md).

- **Shows.** `POST /jobs` answers `303 /jobs/ID`. Ten workflows made twenty jobs, and twelve ran at once under a limit of two. No output was wrong.
- **Cause.** An early submit follows no 303, lest it fill a cache. The job has begun, and nothing polls or cancels it.
- **Fix.** A job starts early only if its tool is `uncached`, as a GET does, and such a submit follows its 303. That one condition replaced the planner's own rule for jobs behind a guessed skip. The worker still refuses that 303, since a leader of 0.3 may send such a submit during an upgrade.
- **Cost.** Other jobs wait for their turns. The shipped job tools declare `uncached`.
- **Test.** `CachedGuessesTest`, whose job failed before. The simulator's workers speak no HTTP, so its jobs get no 303.

| Earlier tries | Result |
| --- | --- |
| Follow a 303 that looks like the address of a poll, fetch or cancel | Built, and the case held. But a saved search's name looks the same, and [XP1](XP1.md) paged on a stale reply. That is worse, so we undid it. |
| Cancel at that address, with no GET | Not built. It could delete that saved search. |
| Keep its place until `timeout` | Not built. It would hold up the step's own job. |
| Each worker remembers such a tool, and sends it no more early submits | Drafted, and not tested. It would leave one burst of jobs for each worker. |
