# S1. A follower forgets a change of members

Found by a review of that code, by a model. The tester of the replicated core showed it on real processes.

- **How it showed.** A leader was cut off with one uncommitted entry while a member was replaced. It caught up, still counted by the old members, and led them beside the real leader. A completed workflow read 404, and paged twice.
- **Cause.** Ratis 3.3.0's `appendEntriesAsync` takes up the members that a request names, and then cuts the log. `notifyTruncatedLogEntry` drops all members from the cut on, the new ones too.
- **Fix.** `Intake` cuts the log first, by itself and under the lock that guards the term, so Ratis never does both in one call. After each request it checks that Ratis has the members that it named, and restarts the replica if not.
- **Test.** `CutLogTest`, which failed without the fix. `BUG_CUT_FORGETS_MEMBERS` in `model/members.pml`. `RandomFaultsTest` now mixes moves with restarts, cuts and old disks: 504 new seeds passed and none failed, 252 with five replicas and 252 with three, over 8,079 moves. They ran as the fixes landed: only those from seed 2400 on had the last code, and groups that grew from one node.
- **Case.** `replicas/split-brain.mjs` held, then held. It is a race. Both stories of `truncation-forgets-members.patch` passed.
- **Cost.** One more call into Ratis for a request that overwrites entries.
- **On the way.** Putting the members back after the call was dropped: the election timer could fire in between. Reading that code also showed that Ratis appends outside its lock, so a vote could be given on the log without entries that were then acknowledged. `Intake` now looks at the term again before it acknowledges. `VoteDuringAppendTest` holds an append at that point and votes meanwhile. It failed without that look.
