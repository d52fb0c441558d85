# Slow starts and old leads

These runs followed up failures that had not been traced. Each fault run had three coordinators, three workers and 20 workflows a second on four cores, which other work shared.
Three ran to their end, with nine kills of all nodes, and broke no rule. Three more, on one or two cores, could not carry that load, and we stopped them.

| Lead | What the runs showed | Verdict |
| --- | --- | --- |
| KN10: ready after 60 s, once all were killed | It took 21 to 35 s, and 72 to 98 s on full cores. We polled one of the slow ones: the node had caught up after 13 s, and then took its shards back for 46 s. | That is the documented 45 s for a busy node with no room. |
| KN11: 9 to 28 s after a second crash | 5.9 and 7.8 s. In the latter, the JVM took 2.7 s to listen. | The larger figures did not come again. |
| KN13: `/readyz` takes 7 s | The slowest probe of 200 s took 4.7 s, beside ten spinning processes. | Mended as [V132](bugs/V132.md). |
| KN20: `RandomFaultsTest` elects nobody | See [KN12](bugs/KN12.md). | Mended, short of a sixteenth of a core. The checker's V54, V73, V89 and V130 were not run again, and the rule that broke once left no log. |
| KN24: serving 13 s after a power cut | A kill of all voids every mark, as a power cut does. Twice, a node had caught up 13 s after its kill, of which it did not listen for 7 and 11 s. | The time of a cold start, for which nothing is promised. We cut no disk's power, for want of `xfs_io`, and did not see the workflow that overran. |
| Clusters that did not start | On one core, the old build took 125 s. For over 20 s the metadata group had no leader, and then [the nodes passed shards on](bugs/leases-lapse-together.md). On two cores, with KN12's fix, it took 27 s against 35 s. | Two causes are mended. On one shared core, three JVMs still need 24 to 39 s just to listen. |
| A first lead stalls | No request stood still for 5 s in a run with seven restarts of single nodes. | The time to load classes. It broke no promise here, but [did later](bugs/first-lead.md). |
| A crowd is let in at once | [It was](bugs/crowd-let-in-at-once.md). | Mended |
| Attempts to connect pile up | With 300 reads at a stopped server, there were at most 295, and 15 under a `max_concurrency` of 20. All workflows completed within 9 s of its waking. | One for each open call, which the tool's limit bounds. |
| Starved coordinators pass shards on | [For their leases](bugs/leases-lapse-together.md). Two or three also called themselves short of CPU in each two-core run, and none in the runs on four cores. | The first is mended. The second is left as it is. |
