# S6. A member that missed a move refuses the newcomer its vote

Found by a review of that code, by a model.

- **How it showed.** One member was away while another was replaced, and then the leader died. The two that were left never elected anyone.
- **Cause.** Ratis's `VoteContext.checkConf` refuses a candidate that the voter's log does not name.
- **Fix.** `Elections.voteForStranger` gives that vote to a more complete log, by Ratis's other rules. It does so under Ratis's lock, and through Ratis's own term and vote.
- **Test.** Two stories of `MoveElectionTest`, which failed without the fix. `model/members.pml` finds no error in 3,071,165 states for a member that joins, and in 97,367 for one that leaves. It fails without the rule, with a vote for any stranger, and with a vote that only the file knows of.
- **Case.** `storage/missed-move.mjs` held. The stories of `election-after-a-move.patch` passed.
- **Cost.** More of Ratis's private methods are used, all in `Insides`.
