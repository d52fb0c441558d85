# F413. One broken link leaves unwanted jobs running

Found by a tester of the fixes. It is what remains of [F116](F116.md). **It is open.**

- **Showed.** The link between a leader and a worker was cut, and the workflows were cancelled. That worker, which other coordinators still heard, polled their jobs until the link healed.
- **Cause.** `GoBetween` relays only orders about writes, and a `Forget` is repeated only when its worker rejoins.
- **Test.** `GoBetweenTest.itAlsoTellsThatWorkerOfAReadThatNobodyWants` is expected to fail.
- **Tried, and undone.** In b2df8b78, `GoBetween` relayed a `Forget`, and the leader repeated it. All 56 jobs of a run were then cancelled within 2.3 s, where 9 of 57 had not been after 20 s. But a tester found that the worker's report of their end was lost on the dead link. After a cut of 10 s, only 5 of a tool's 12 places could be used, until its `timeout` of 30 minutes. That keeps confirmed calls waiting, which is worse.
- **What a fix needs.** The end of such a job must reach its leader too: through the peer, or again once the link heals.
