# One dead, and one restarting

**Problem.** With C dead, a clean restart of B stopped the shard until C returned. B cannot trust its disk, and A cannot rule out that B and C
committed something without it. [The first design](safe-recovery.md) gave this case up, because a copy of the disk would also have any mark of a clean stop.

## Two ways

| | A farewell in a peer's memory | No longer counting the dead member |
| --- | --- | --- |
| How | B leaves its term and last entry with A as it stops | The leader changes the members to A and B |
| A clean restart | Resumes | Resumes |
| A crash, or a power cut of both | Waits | Resumes |
| C was only cut off, and returns as B fails | A and C go on, as always | **Waits for B**, though a majority of the three runs |
| C died a moment ago | Works | Not until C has been given up |
| Disks for a commit | Two | Two. Five members may go to four, and no further. |
| Of five, two are dead | Works for a clean restart | Helps no crash: three of four cannot answer |

The second way trades one outage for another, and a node cannot tell a dead peer from one that is cut off. So it is used only where C has been
written off anyway, [as the first step of its replacement](replacing-a-replica.md). That covers crashes from then on. The farewell costs no availability, so every clean
stop leaves one. We did not build a leader that drops silent members by itself. With no spare coordinator, one dead and one crashed needs [a mark](marks.md).

## When a farewell is true

It bounds B's promises only if B has not been trusted since. So every way back to trust must void it.

| Danger | Rule | Planted in the model as |
| --- | --- | --- |
| B uses it, commits with C, crashes, and uses it again | The first question from a later start takes it, and it is handed to no other start | `BUG_FAREWELL_SERVES_TWICE` |
| The network holds it up until after B's next start | The keeper first gives a ticket, which any such question voids | `BUG_FAREWELL_ARRIVES_LATE` |
| A and C both have a copy. B uses A's, and later C's. | It names its keepers, and serves only if all still have it | `BUG_FAREWELL_FROM_ONE_KEEPER` |
| Among five, B recovers from three others that kept nothing | The keepers and B are a majority, so each poll meets one | `BUG_FAREWELL_TO_TOO_FEW` |
| B had not yet recovered when it stopped | Only a whole replica leaves one | `BUG_FAREWELL_OF_A_SUSPECT` |
| B comes back with an old disk | It owes what the farewell says, not what its disk holds | `BUG_FAREWELL_TRUSTS_THE_DISK` |
| The members change, so that a poll needs no keeper | It is void once the keeper's term or members have changed, and none is left during a change | Not modelled; `FarewellsTest` |

Our first idea was to leave a copy with everybody and to accept any. That is the third row. It follows that fewer keepers are better, so we take the fewest, with the
leader first. If B stops while all are alive and its one keeper then dies, B waits. A copy at the third replica cannot be made safe.

The format needs no check at a start. Only a node that left a farewell is ever sent one, and it did so in the second format.

## The model

Five replicas do not fit the model's old grain, so it is coarser where it must be. `bin/check-model` runs each row, and fifteen planted bugs.

| Replicas | Farewell | What is bounded, besides two terms and one entry | Million states |
| --- | --- | --- | --- |
| 3 | No | Nothing. A poll asks one replica a step. | 2.9 |
| 3 | Yes | A poll hears its replicas at one moment. One replica leaves farewells. | 2.1 |
| 5 | No | The same polls, two candidates, and two restarts in all | 2.7 |
| 5 | Yes | The same, and both restarts are the leaver's | 4.8 |

With polls in steps, three replicas with farewells had not ended after 14 million states. Five with farewells and any two restarts had not after 23 million.
Two and four replicas are checked too, since a group now passes through those sizes. The model found no fault in the design. It is also the first check of the
rules for five: asking voters twice, and needing the leader and whole witnesses.

`forkline recover --accept-loss` is a way back that asks no keeper. Its instructions say to stop the silent node first, which ends that node's memory. If that is
not done, a disk that is ahead of the farewell still refuses it.

## What the model could not see

A keeper's answer is a second kind of report, and two older readers of reports knew only the first. A founder that stopped cleanly and got its disk from when it was alone
took that answer for no objection, and ran alone. A leader took its living keeper for dead, and removed it first. A review found both, and each is now a story in `FarewellTest`.
