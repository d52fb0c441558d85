# F111. A replica that had just won an election forgot the next leader's members

Found while we reproduced [F86](F86.md): a starved coordinator logged "Ratis has forgotten the members" 15 times in five rounds. A tester's run of the older code logged it once too, as a node returned among elections. It is what was left of [S1](S1.md).

- **Showed.** The guard of S1 restarted the replica each time, and nothing was lost. But the guard was skipped when the disk was slow enough for the request to be answered as busy. The replica would then have counted by its old members.
- **Cause.** `Intake` looked for entries to cut before Ratis had deposed the replica. In between, the replica could win its own election, or append as a stale leader. Ratis then cut that entry itself, and forgot the new members with it.
- **Fix.** The first entries of a term are preceded by a local heartbeat, which ends any lead, and only then is the log looked at. The guard runs when the write ends, however late.
- **The same mistake elsewhere.** By reading, an order to stand could come between Ratis's check of an entry and its append, which could then overwrite the start of the replica's own term. Such an order is now refused. No run has shown that.
- **Test.** `LeadDuringAppendTest`, whose two tests failed without the fix.
- **Case.** Six rounds with the fix logged no such line. They gave the starved node 25 ms a turn, where the first five gave it 11.
- **Cost.** At most one more call into Ratis for each term.
