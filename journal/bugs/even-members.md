# A region that is lost in mid-move stops a shard (open)

- **Found by** reading, and then shown by `RegionLossInAMoveTest.theShardGoesOn`, which is marked.
- **Cause.** Members change one at a time, so a shard passes through four or six, and one region can have half of them. From three replicas to five, it has four for as long as the fifth takes to copy.
  In a move within a region, it has six for a few commits.
- **Harm.** That shard waits. Nothing is lost, since every commit needed a replica outside that half. `status` warns of the region while the shard is so.
- **Way out.** The region's return, or empty nodes with the lost ones' ids and addresses. The second is tested for four members.

We weighed three fixes on paper, and built none.

| Fix | Why not |
| --- | --- |
| One joint change, from 2+2+1 to 2+2+1 | It outlasts any region, but Ratis's is [not safe](../replacing-a-replica.md) for two members at once. |
| Pass through a second witness: 2+2+2, 3+2+2, 2+2+2, 2+2+1 | Every stage outlasts any region. But it needs a spare witness machine, and copies each shard twice, once over the longest line. |
| Let the half that has the witness count as a majority | It changes Ratis's quorums, the recovery's polls and their models. It is the fix that needs no machine, and too large to test in the time that was left. |

## A second look

It was on paper too, and nothing was built.

- **No order of single steps helps from three replicas to five.** Four members in three regions always leave one region with two, however many witnesses there are.
- **The half with the witness is not safe beside Ratis's changes.** Let a0 log the fifth member, b1, and be elected again by b0 and w, which still lack that entry. It logs the five alone, and a0, a1 and b1 can commit.
  Cut off from those, b0 and w are the half of four with the witness, and commit too. The same holds if an operator's word makes them go on while the region is only cut off.
- **A joint change cannot be mended from outside.** Voters could refuse a candidate whose joint entry they lack. But if only b0 has it when region a is lost, w refuses b0, and b0 refuses w for its shorter log.

So a fix needs a new leader to repeat a joint entry that has not committed. That is a change within Ratis, and then of the recovery's polls and of `members.pml`.
