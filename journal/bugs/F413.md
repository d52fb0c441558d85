# F413. One broken link left unwanted jobs running

Found by a tester of the fixes. It is what remained of [F116](F116.md).

- **Showed.** The link between a leader and a worker was cut, and the workflows were cancelled. That worker, which other coordinators still heard, polled their jobs until the link healed.
- **Cause.** `GoBetween` relayed only orders about writes, and a `Forget` was repeated only when its worker rejoined.
- **Fix.** `GoBetween` relays a `Forget` too. The leader repeats it when it loses the worker, and twice a second while it does not hear it, since a first try only starts the search for a peer. No message is new.
- **Test.** `GoBetweenTest.itAlsoTellsThatWorkerOfAReadThatNobodyWants`, which was marked as failing, and a story in `UnwantedJobTest`. Both failed without the fix.
- **Case.** With one link cut and 48 workflows cancelled, 9 of 57 jobs had no cancel after 20 s. With the fix, all 56 were cancelled within 2.3 s. Each is 1 run.
- **Cost.** Two messages a second from a shard for each such worker, until its unwanted reads have timed out. The worker's report is not relayed, so the job keeps its place at the tool until then, as it did before.
- **What remains.** From reading, a leader that is elected during the cut cannot ask that worker what it holds. An earlier leader's job there is polled until it ends or times out, or the link heals. `GoBetweenTest.aNewLeaderAsksThatWorkerWhatItHolds` is expected to fail.
