# A shard had no leader for 25 s, with every coordinator up

It cost time, and no right answer. **It is open, and has no test.**

- **Found by.** `NO_STALL` in [a long fault run](../final-fault-runs.md) at the full rate, on nine full cores.
- **Showed.** One coordinator's disk had been made to crawl, and a backup had just begun. For 14 s, all shards then answered in bursts about 2 s apart, and the nodes' leases lapsed three times. Four shards stood still for 10 to 16 s. Shard 33 had no leader from 335 to 360 s, though the others had recovered by 347 s.
- **Cause.** Not proven, since neither syncs nor elections were logged. The bursts fit stalls of the one disk under all three nodes. By reading, each failed election doubles a replica's time-out, and adds eight of its sync times, up to 20 s (`ElectionTimeouts`). A replica that has drawn such a time-out sleeps through it, even once the disks are quick again.
- **To try.** Stall a majority's syncs for some seconds during an election, release them, and time the next leader. If that is the cause, end the sleep when the sync time falls. It was found too late for a change to elections.
