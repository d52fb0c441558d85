# M1. A coordinator whose disk hangs stays ready

Found by the tester of the replicated core, a model.

- **How it showed.** It was 300 entries behind and answered 200, so the next restart was an outage.
- **Cause.** A follower learned the leader's commit index only from requests that it had written.
- **Fix.** It notes the index of every request. It also waits for "its disk" while a write of the log, or the timed sync, has been open for 3 s.
- **Test.** Two stories of `StalledReplicaTest`, which failed without the fix.
- **Case.** `replicas/ready-with-a-hung-disk.mjs` held.
- **Cost.** A node with a sync of over 3 s is not ready meanwhile.
