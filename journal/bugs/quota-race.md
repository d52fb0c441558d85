# Submissions that reach several nodes at once can pass a quota (open)

- **Found by** the reader who compared the manual with its promises.
- **Cause.** Each node admits by its own copy of the cluster's count, and tells the others afterwards.
- **No fix has been tried.** Nodes could hold shares of a quota, as they do of a tool's limit. A node with no share would then refuse, or wait, while the namespace is under its quota.
- **Test.** `QuotaKeeperTest.twoNodesDoNotBothTakeTheLastPlace` is marked.
