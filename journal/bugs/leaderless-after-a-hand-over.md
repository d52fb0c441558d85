# The metadata group had no leader for about 6 s after a kill (open)

It cost time, and no right answer. It has no marked test.

- **Found by.** `ShortRunTest`'s `NO_STALL` in CI at 6f4b19f5, beside other work. Nine submissions took 5.2 to 6.1 s. It is the same test and kill as [the first lead](first-lead.md), with another trace.
- **Trace.** `c0` called itself well 2 s before it was killed, and `c1` sick 0.8 s before, for want of CPU. Five hand-overs from `c1` to the dead `c0` timed out, and left their shards with no leader. `c2` led the metadata group at the kill. By 5.4 s after it, that group had no leader, and by 9.5 s it had one again. Both other nodes were up throughout.
- **Cause.** Not proven, since elections are not logged. It fits a hand-over of that group too, and then split votes with [growing time-outs](long-election.md).
- **To try.** Hand nothing over to a node whose link has just closed, and let a leader whose hand-over fails stand again at once.
- **Why it is not mended.** It was found half an hour before the release, too late for a change to elections. So this test can still fail now and then on busy cores.
