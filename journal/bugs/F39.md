# F39. A new quota was passed

Found by a tester of the fixes.

- **Showed.** Just after `max_live` was set, a namespace that was already at it started more workflows.
- **Cause.** Nodes count only for namespaces with a quota, and the next census was up to 0.5 s away.
- **Fix.** A node sends its counts as the new catalog reaches it.
- **Test.** `LiveCountsTest.aNewQuotaCountsWhatIsLiveOnOtherNodesAtOnce`. The finder's script holds, 1 run of 1.
- **Cost.** Each change of the catalog looks through the namespaces that are live on a node.
- **Lead, from reading only.** `LiveCounts` ignores lower terms, so its counts may freeze if a shard's terms start lower again. A second reading closed it with no change: a leader claims its term as it starts to load, and counts only once it has loaded. `UsedTerms` then has a shard skip past every term whose claim any coordinator has heard. That was not run for quotas.
