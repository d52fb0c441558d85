# A shard had no leader for 25 s, with every coordinator up

It cost time, and no right answer.

- **Found by.** `NO_STALL` in [a long fault run](../final-fault-runs.md) at the full rate, on nine full cores.
- **Showed.** One coordinator's disk had been made to crawl, and a backup had just begun. For 14 s, all shards then answered in bursts about 2 s apart, and the nodes' leases lapsed three times. Four shards stood still for 10 to 16 s. Shard 33 had no leader from 335 to 360 s, though the others had recovered by 347 s.
- **Cause.** Each failed election doubles a replica's time-out, and adds eight of its sync times, up to 20 s (`ElectionTimeouts`). A replica that had drawn such a time-out slept through it, even once the disks were quick again. That run logged neither syncs nor elections, so we reproduced the stall, below.
- **Fix.** A follower with no leader draws again once the time-out's upper end has fallen by half. No term or vote changes.
- **Test.** `RecoveredDiskTest`, which fails without the fix. We also let the syncs of 24 groups in one process end only every 2 s, for 14 s, and deposed every leader meanwhile. The table has the seconds from the stall's end to a commit, of 72 each.

| In the stall | Before: median, worst, over 3 s | After |
| --- | --- | --- |
| Votes are slow | 0.2, 5.0, 2 | 0.2, 1.6, 0 |
| Votes are lost too | 2.5, 10.1, 33 | 1.5, 5.3, 10 |

- **What is left.** The doubling stays, so a group that has failed five elections in a row may wait 5 s or more for the next. Ending it too would let one disk that flaps keep a group from outwaiting another that is slow.
- **Cost.** A new draw can put off an election that was just due, by one short time-out.
