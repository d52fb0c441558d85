# A failover added an `on_doubt`

The tester of the core read this in the code. Two steps with one shared key carried on past the same doubt. That sent one notice, or two if the leader changed between them.

- **Cause.** Only the leader's memory knew that a doubt which is no longer shown had had its notice.
- **Fix.** The carried doubts, which were logged already for resolves, count as noticed. The log keeps a workflow's last 100.
- **Test.** `NoticeOnceTest`, which failed before.
- **Cost.** None.
