# F413. One broken link leaves unwanted jobs running

Found by a tester of the fixes. It is what remains of [F116](F116.md).

- **Showed.** The link between a leader and a worker was cut, and the workflows were cancelled. That worker, which other coordinators still heard, polled their jobs until the link healed.
- **Cause.** `GoBetween` relays only orders about writes, and a `Forget` is repeated only when its worker rejoins.
- **Tried, and undone.** In b2df8b78, `GoBetween` relayed a `Forget`, and the leader repeated it. All 56 jobs of a run were then cancelled within 2.3 s, where 9 of 57 had not been after 20 s. But a tester found that the worker's report of their end was lost on the dead link. After a cut of 10 s, only 5 of a tool's 12 places could be used, until its `timeout` of 30 minutes. That keeps confirmed calls waiting, which is worse.
- **Fix.** Every 2 s a leader names its open jobs to their workers. A worker cancels one that has not been named for 10 s of its own running time. If a named job has ended, the worker says so again, which frees its place. That also brings back a result whose report was lost.
- **Not chosen.** A list of open calls from the worker, as a link opens, cannot tell an ended job from one whose order is still on its way. So the worker remembers its last 20,000 ended jobs, and speaks only of those.
- **Test.** `CutOffJobTest`, with a real desk. It replaces the story in `WorkerRelayTest`, which asked for the relay.
- **Cost.** One small message for each job, and one for each worker and shard with jobs every 2 s. If all coordinators are down for over 10 s, wanted jobs are cancelled and start again.
