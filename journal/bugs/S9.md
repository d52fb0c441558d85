# S9. Ratis deadlocks in its own close

Found by a review of that code, by a model.

- **How it showed.** With the order forced, `Host.remove` never returned, and the node moved nothing again.
- **Cause.** `SegmentedRaftLog.close` joins its cache's thread under the lock that the thread waits for. We stopped that thread only before our own close.
- **Fix.** Each engine puts that thread behind one whose close does not wait. Replicas are deleted on threads of their own, and [K16](K16-replication.md) bounds the wait.
- **Test.** `StalledReplicaTest.aCloseDoesNotWaitForTheThreadThatWaitsForItsLock`, which failed without the fix.
- **Case.** The story of `self-close.patch` failed once, before it reached the close: since [S7](S7.md), a member seldom heard that it had left. It is now told, and the story passed.
- **Cost.** None.
