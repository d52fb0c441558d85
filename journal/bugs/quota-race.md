# Submissions that reach several nodes at once can pass a quota (open)

- **Found by** the reader who compared the manual with its promises.
- **Cause.** Each node admits by its own copy of the cluster's count, and tells the others afterwards.
- **Harm.** A few more workflows run than the quota allows. None is lost, repeated or answered wrongly.
- **Why no small fix ends it.** Two nodes that cannot hear each other must either both take the last place, or one must refuse or hold a submission that fits. So every exact design puts off an alert during a fault, to prevent a harm that loses nothing.
- **Test.** `QuotaKeeperTest.twoNodesDoNotBothTakeTheLastPlace` is marked.

We weighed three fixes on paper, and built none.

| Fix | Why not |
| --- | --- |
| Each node holds a share of the room | With one place left, only one node has it. The others refuse a namespace that is under its quota, which is [LE3](LE3.md) again, and puts off an alert's page. |
| Near the limit, ask one node before each admission | It is the right design. A leader admits without waiting today, so it needs reservations that outlive their node, and refusals during each election. That is a new protocol on every submission's path, and 0.4 does not have it. |
| Announce each admission, and wait until every live node has heard | It is exact, and needs no reservation that outlives its node. But one paused coordinator would then hold up every submission of the namespace, an alert's too, until it is missed. That is worse than a few workflows too many. |
