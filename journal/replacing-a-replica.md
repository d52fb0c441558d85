# Replacing a replica, and electing on slow disks

**Problem.** The first release had two stated limits. A shard could lose its leader for good while a dead replica was replaced, and
it could elect none when a majority's syncs took over 0.25 s. A pause of 2 s during a replacement had also stalled submissions for
23 s, once in seven tries. Automatic rebuilding would have met all three often.

We wrote `ReplacementTest` and `SlowDiskTest` first. Nine of their eleven stories failed on the code as it was.

## Why a replacement lost its leader

The release added the newcomer D, and then removed the dead C. In between, the members are A, B, C and D, and a majority is three. So
every living replica is needed for each commit and each election, and three things go wrong.

1. Ratis takes no part in elections until its own log names it. If the leader steps down while D lacks that entry, A and B need D's vote,
   and D needs a leader to send it the entry.
2. The leader told D to start its election timer as soon as the leader's own log named D. If the timer ran out first, Ratis shut D down as
   a stranger. D came back as a suspect, which needs a leader or an answer from C.
3. A replica that crashes then must hear from C, or from a leader that cannot be elected without it.

A pause of the leader sets off the first two, and a pause of D stops every commit. We have no log of the 23 s stall, so we cannot say which it was.

| Option | Verdict |
| --- | --- |
| Let a candidate send D the missing entry in the old leader's name | Only reasoned about. It forges messages, and fails once D has seen a later term. |
| Start D's Ratis with a forged heartbeat when a vote is asked for | Only reasoned about. That also starts the timer that shuts it down. |
| **D votes outside Ratis, and puts the vote in Ratis's own file** | Built. It mends the first fault. D also decides for itself when its timer starts, which mends the second. |
| **Remove a silent member before its successor joins** | Built. With A and B alone, D is needed for nothing, and a crash needs only the other's answer. |

Both are kept, because a member that answers still leaves last, and may die in between. Removing first has a price: if C was only cut off, it
no longer counts when B fails. It was being replaced anyway. The rule never lowers the number of disks that a commit needs, so five
members go to four, and not to three.

## A hole that this would have widened

A Ratis leader that is elected in the middle of a change logs the new members alone. Suppose that A logs {A, B} in that way and is cut off, and B and C
go on under the old members. B is then wiped and asks A, whose log says that there is nobody else to ask. What B and C committed is lost, with only one
replica short of data. The release could get there only when a group shrank to two, which it never did by itself. Now a group does.

We found it while working out when a farewell is void, and `aRemovalThatNeverCommittedSparesNoAnswer` then failed on the old code.
A replica now reports such a change as open until it knows that the entry has committed.

## A replaced replica

The limit on lost data counts members. A replaced replica with its old disk, and one member with an old disk, could form a "majority" of the
members of long ago, and `forkline recover` would have resumed from it. No file on either can show that, so the metadata is asked. When it cannot be
reached, the answer still counts: otherwise no shard could resume before the metadata group, even on an operator's order.

## Elections on slow disks

A candidate waits 0.5 to 0.75 s for its votes, and each voter syncs twice. The votes that come later are lost, and the next term fails in the same way.

| Option | Verdict |
| --- | --- |
| A longer time-out for all | Every dead leader would cost that much. |
| Sync no votes, since no disk is trusted anyway | Ratis syncs once by itself, and the model needs the term on the disk. |
| Restart Ratis with other settings | It replays the log, on a disk that is already slow. |
| Follow the node's own sync time alone | A candidate with a quick disk does not know that its voters are slow. |
| **Let the time-out grow with each term that passes without a leader, and with the node's own syncs** | Chosen. It replaces a private field of Ratis. |

Only the upper end grows. Ratis reads the two ends one after the other, and a lower end that grew in between would kill its timer's thread.
The draw is therefore sometimes too short, and the next term tries again.

Our first version tripled the time-out, added the age of an unfinished sync, and did so as soon as the leader was lost. Two of four replacements with a pause of 2 s then stalled for
about 8 s, where the first release took 3. We take a long draw for the cause, but did not log the draws. Now nothing grows before an election has begun, and only the median sync counts.

## A leader whose disk hangs

Ratis can hand over without its disk, since its senders read from memory. Our own code could not: it waited for the lock of the machine, which
was stuck in a write, and so did the thread that was to end the term after 15 s. Both now go on without that lock. A leader also hands over by itself
when an entry has waited 3 s longer for it than for its followers. If all disks are slow, no follower is ahead, and nothing moves.

A slow follower turned out to hold up no commit. It could fill its leader's disk, though, by keeping an old snapshot and the log after it
alive. See [catching up](catching-up.md).

For placement, each node times a small sync of its own five times a second, as TiKV does. The logs' own syncs say nothing on a node that is idle,
or that has given its shards away.

## Measured

Real processes on four cores of a busy machine, with ten submissions a second, each read back. A preloaded library delayed `fsync`. The first release and `5bfa6e6` ran alternately, so
the new figures are from before the time-outs were tamed.

| Three coordinators, six shards | First release | New |
| --- | --- | --- |
| One node's syncs hang for 20 s: the slowest submission | 17.5, 18.4, 17.5 s | 3.5, 3.4, 3.2 s |
| Every sync takes 0.4 s, and a node is killed: until every shard answers | over 30 s, three times | 7.8, 7.6, 7.9 s |
| One is dead and another [restarts cleanly](farewells.md): from its start until every shard answers | over 30 s, three times | 3.9, 4.0, 4.5 s |

We also replaced one of four coordinators, and paused another for 2 s meanwhile. The slowest submission took 3.5, 3.4 and 2.9 s with the first release, and 3.3, 3.1, 3.9 and 3.1 s with
the final time-outs. So these few tries did not meet the 23 s stall; only the scripted stories show its possible causes gone.
