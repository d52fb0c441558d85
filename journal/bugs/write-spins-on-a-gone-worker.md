<<<<<<< HEAD
# A write was released without end to a worker that had gone

The simulator ran out of memory, after one leader had released the same write four million times.

- **Cause.** A leader's list of workers can lag behind the end of a link. It picked such a worker, saw that it took no calls, took the attempt back, and picked it again. None of the attempts was sent. By our reading, a real node would spin only until another thread had renewed the list.
- **Fix.** A write waits if the worker that was picked takes no calls.
- **Test.** `WriteAttemptsTest.noneIsMadeForAWorkerThatIsPickedThoughItTakesNoCalls`, which failed before.
||||||| 60528240 (Set the unreleased features and speed work aside)
=======
# A write was released without end to a worker that had gone

The simulator ran out of memory in CI. One leader had released the same write four million times within one event.

A leader's list of workers to pick from can lag behind the end of a link. It picked such a worker for a write with a secret, saw that the worker took no calls, took the attempt back, and picked it again.
None of the attempts was sent. By our reading, a real node would spin only until another thread had renewed the list.

A write now waits if the worker that was picked takes no calls. `SimulationTest`'s long run failed without that.
>>>>>>> parent of 60528240 (Set the unreleased features and speed work aside)
