# S1. A follower forgets a change of members

Found by a review of that code, by a model. The tester of the replicated core showed it on real processes.

- **How it showed.** A leader was cut off with one uncommitted entry while a member was replaced. It caught up, still counted by the old members, and led them beside the real leader. A completed workflow read 404, and paged twice.
- **Cause.** Ratis 3.3.0's `appendEntriesAsync` takes up the members that a request names, and then cuts the log. `notifyTruncatedLogEntry` drops all members from the cut on, the new ones too.
- **Fix.** `Intake` cuts the log first, by itself and under the lock that guards the term, so Ratis never does both in one call. After each request it checks that Ratis has the members that it named, and restarts the replica if not.
- **Test.** `CutLogTest`, which failed without the fix. `BUG_CUT_FORGETS_MEMBERS` in `model/members.pml`. `RandomFaultsTest` now mixes moves with restarts, cuts and old disks: 504 new seeds passed and none failed, 252 with five replicas and 252 with three, over 8,079 moves. They ran as the fixes landed: only those from seed 2400 on had the last code, and groups that grew from one node.
- **More seeds.** Another 307 passed, 153 with five replicas and 154 with three, twelve at once on three cores that builds and other clusters shared. That makes 811, or about 400 for each size, where 500 were planned. Twenty runs failed on the way, and each of those seeds passed on later code. Their threads race freely, so that proves little by itself.

  | Failed | Seeds | Cause |
  | --- | --- | --- |
  | 14 | Even ones from 3036 to 3120 | Before the fix of [F42](F42.md). In 13, running replicas waited for each other's answers, as there. The other had no leader. |
  | 1 | 3216 | [F105](F105.md) |
  | 5 | 3277, 3278, 3281, 3288, 3294 | No lasting leader for a minute, all while a fault run and a build shared the cores, and the seeds had the lower priority. The groups held election after election, with a time-out of 150 ms. That is starvation: see below. |

  None lost an entry, or had two leaders in a term. Only the last 24 had the fix of F105.
- **The five, again.** We ran them at once on about a twentieth of a core, and freed that core whenever one had waited its minute. Two did, one of them in the same state as before. Each then ended its move within 1.7 s, and all five lost nothing. So those two groups were slow, and not stuck. The first failures kept no more than their last state.
- **After [F111](F111.md).** Seeds 5100 to 5219 passed, 60 for each size, over 780 moves. A run from seed 5000, with 24 at once on two cores, was too starved to move much, and we stopped it after three had passed.
- **Case.** `replicas/split-brain.mjs` held, then held. It is a race. Both stories of `truncation-forgets-members.patch` passed.
- **Cost.** One more call into Ratis for a request that overwrites entries.
- **On the way.** Putting the members back after the call was dropped: the election timer could fire in between. Reading that code also showed that Ratis appends outside its lock, so a vote could be given on the log without entries that were then acknowledged. `Intake` now looks at the term again before it acknowledges. `VoteDuringAppendTest` holds an append at that point and votes meanwhile. It failed without that look, as does `BUG_ACKNOWLEDGE_AFTER_A_VOTE` in the model.
