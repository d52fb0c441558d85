# Recovering from an older disk

**Problem.** A and B commit a step while C lags. B returns with yesterday's disk, and A is paused. With
the hold-back patched out, `RecoveryTest` shows B and C electing a leader without the step, and 4 of 8
seeds of `RandomFaultsTest` fail.

## Options

The first two were only reasoned about.

| Option | Verdict |
| --- | --- |
| A new identity after each start: remove the member, add it again | Needs a working majority, so a power cut needs a second mechanism. |
| The leader confirms its term and then admits the replica; a poll of everyone if there is no leader | Two protocols, and the first lives in the leader. |
| **One poll, by the replica itself** | Chosen. The leader's confirmation is the same quorum condition, so both cases are two predicates in `Poll`. |

The poll gives an upper bound on what the replica may have promised, and it then acts as if it had promised
exactly that. So after a power cut it can vote for the most complete log without having caught up.

**What we could not win back.** With one of three dead, a restart of another makes the shard wait. The
survivor cannot rule out that the two others elected a leader and committed, even if it still leads. A
clean-shutdown marker does not help, because a copy of the disk has the marker too. A clean restart has since been won back by
[a farewell in a peer's memory](farewells.md); a crash has not.

## What went wrong on the way

| Fault | Found by |
| --- | --- |
| A replica counted as whole while the highest term it had heard of was only in memory. A second restart, and a wipe of another replica, let a term be led twice. | `model/recovery.pml`, on its first run. 18 random runs on real groups had passed. |
| A Ratis leader elected in the middle of a joint change goes on with the new members alone, though the joint entry never committed. Swapping C for D, A and D then commit without B or C, which are a majority of the old members. We change one member at a time. | Reading `LeaderStateImpl`; `aLeaderElectedInMidChangeCannotSplitTheGroup` fails without the fix. |
| Among five, a vote can be forgotten by a replica that recovers before the election ends. A candidate now asks its majority twice. | Reasoning. The test forges the restart. |
| Setting aside a whole log for one bad entry would lose everything when a power cut tears a write on every replica. We keep the sound prefix. | Reasoning. |
| A node that founded the group alone has nobody to ask if it gets that disk back. It listened for a second, which only narrowed the hole. See below. | Reading how a cluster is set up on real machines. |
| Each repeat of the operator's order raised the term by 1,000, and starved the election. | The coordinator's membership test. |
| Group 0 could not start: Ratis reserves that id. The tests used group 7. | The first end-to-end run. |
| A machine that used its log while it was being made met a half-built replica. | A run with an unrelated bug planted. |
| The test of the case above passed its safety check with the hold-back patched out, because a rule that starved C was still in force. Only its status check failed. | Reading why each planted bug was caught. |

Ten bugs were planted by patch, from trusting the disk to skipping a sync. Nine were caught at once. The
tenth, a leader that keeps a wiped follower's acknowledgements, got a test of its own.

The model has 3.1 million states. With two entries it had not finished after a minute and 10 million
states, before a reduction that was not tried on it. It leaves out changes of members. Five replicas [came later](farewells.md#the-model).

## A replica that seems to be alone

An old copy of a lone founder's disk is, bit for bit, the disk of a cluster that never grew. So the evidence must come from elsewhere. The
rejected options were only reasoned about.

| Option | Verdict |
| --- | --- |
| Listen for a second | The first version. It fails whenever the others are down or cut off. |
| List the unmoved groups on the disk, and ask the config's coordinators while there are any | The second. The list changed before the log did, so a copy from between the two asked nobody. A config that named nobody was not covered. |
| A cluster founded alone never grows | Closes everything, and makes a laptop's cluster, and `init`, need a backup to go further. |
| **Decide from the log itself, before Ratis starts; grow only to nodes that the config names** | Chosen. Shards ask the holders in the metadata. The metadata group asks the config, and moves first. |

Working it through showed two more ways to be alone wrongly. A wiped founder replays the log from its start, where it was the only member, and
could crash there; a replica now notes how far the log went when it joined. And a newcomer that was still being added could tell a wiped founder
that it was the only member; only members introduce a group now.
