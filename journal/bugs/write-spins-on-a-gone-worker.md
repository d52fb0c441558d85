# A write was released without end to a worker that had gone

The simulator ran out of memory, after one leader had released the same write four million times.

- **Cause.** A leader's list of workers can lag behind the end of a link. It picked such a worker, saw that it took no calls, took the attempt back, and picked it again. None of the attempts was sent. By our reading, a real node would spin only until another thread had renewed the list.
- **Fix.** A write waits if the worker that was picked takes no calls.
- **Test.** `WriteAttemptsTest.noneIsMadeForAWorkerThatIsPickedThoughItTakesNoCalls`, which failed before.
