# Four syncs for a change of leader

**Problem.** On disks of 0.6 s a sync, a failover took up to 16 s. A recording showed nine syncs in a row, and an overthrow that split the vote.

## The syncs

| Sync | Now | Why nothing is lost |
| --- | --- | --- |
| 1, 2. The candidate's vote, and the voter's | Kept | |
| 3. The voter's directory | Gone. `VoteFile` overwrites one sector in place. | Each start syncs the file and its name. A sector is written whole or not at all. A garbled one is a damaged vote, which [recovery](safe-recovery.md) does not rely on. The text is Ratis's, so 0.3 reads it. |
| 4 to 6. The new segment's header, the old segment, their directory | Kept, beside the votes (`TermOpener`) | They still end before the segment's first entry is written, and a failed one fails every later flush. The one new state is an empty last segment, which a start deletes. |
| 7. The term's first entry | Kept | |
| 8. `raft-meta.conf` | Gone (`ForklineStorage`) | Only a start reads it, and each start first makes it anew from the snapshot. |
| 9. The submission | Kept | |

| Passed over, by reasoning | Why |
| --- | --- |
| Syncs 5 to 7 side by side, by a setting of Ratis | A cut could leave entries after a segment whose new name is lost. A start takes that for lost data, on every replica at once. |
| Asking for votes before the candidate's own is synced | Recovery counts on the candidate as a witness of its term. |
| Two vote files, written in turn | A node that goes back to 0.3 would read the older. |

The next segment was first made under the vote's own lock, so a vote waited for the log's. `VoteDuringAppendTest` hung on that.

**Power cuts.** A preloaded library kept each log file's bytes, and each log directory's names, as of their last finished sync, which took 0.1 to 0.3 s. One coordinator was paused under load,
and 0.9 to 2.3 s later all three were killed, lost their marks, and were set back: wholly, or file by file at random. Twelve cuts undid 12 votes, 13 directories and 541 segments, and lost no accepted submission.
With the directories' syncs ignored, a cut at 2.6 s lost 14, and one at 1.0 s none. Snapshots were not set back.

## No split vote

An overthrow now asks for a pre-vote too, and gives way to a rival that it has backed or that has a later term. Ratis grants a pre-vote even while it stands itself, so the term must be looked at.
Our first form also gave way after a granted pre-vote. Two rivals could then both wait 1.5 s, which fits one trial of 1.9 s on healthy disks. A round of votes lasts two of the candidate's own syncs longer.

## Leases without a sync

Only an append renewed the metadata's leases, so a slow disk under its leader stopped every shard. A lease needs only proof that no later leader existed when its round began.
While an append is open, the leader asks the replicas for their terms (`Log.confirmLead`), and counts those that have recovered. A change is still answered only when every lease is past it, so holds and revocations keep their promises.
Heartbeats would not do: a replica says "busy" on some paths before it looks at the term. No model covers these leases.

## Hand-overs

| What showed | Now |
| --- | --- |
| Equal nodes read differently, since a reading falls back after each long wait. | A peer's high reading stands until the next could have shown (`StandingReadings`). |
| A node was `behind` for commits that waited for disks. | Not while two disks explain the delay. |
| When all cores filled, two of three nodes fell sick at once. Vitals left with the pulses, which had slowed. | They leave from the health check's thread. |
| An heir had the slower disk. | Heirs are ordered by disk after their rank. A hand-over that can wait does so while the heir or a majority syncs in over 0.5 s. |
| On equal disks of 2.2 s, 2 to 17 shards still had elections, of 11 to 12.5 s, in four runs of six. We first blamed busy cores. | **Open.** The likely cause is the hand-over of a leader that its followers have outrun by 3 s. The reverted commit "Keep a shard whose followers' disks are as slow as its leader's" had no election in two runs, but `SlowDiskTest` then got no successor for a hung store. It should judge by the peers' own syncs. |

## Measured

The slowest submission to any of 24 shards, in seconds, in five trials. Three coordinators had four cores of a busy machine, and a preloaded library slowed the syncs. Kills and pauses alternated.
The builds ran one after the other, and the changes were not measured apart.

| | 4cd04b30 | Now | Goal |
| --- | --- | --- | --- |
| Healthy | 0.7 to 1.15 | 0.5 to 0.84 | 1 |
| Every sync takes 0.3 s | 3.1 to 3.5 | 2.0 to 3.2. The two over 2.4 ran beside a build. Three more took 1.9 to 2.0. | 2.5 |
| 0.6 s | 6.4 to 9.9 | 3.3 to 3.5 | 5 |
| Syncs of 5.8, 1.2 and 0 s: the shards of the other two | 9.4 to 11.7 | 2.1 to 2.4. The sick node's own wait 8 to 12. | 5 |
| A kill beside two spinning processes a core | 10.9 to 20.2 | **7.7 to 11.6** | 5 |
| The same, with nine times the weight for coordinators | Not run | 1.1 to 1.7 | 3 |

The weight was a scheduler group's nice of -10, which stands for the unit's `CPUWeight=1000`. Without it, each shard now has one election, but a coordinator gets 0.4 cores, and its threads wait 30 times as long as they run.
Ratis's threads take 18% of that, and the compilers, the leaders and the API 14% each, so no one cut would halve it.
