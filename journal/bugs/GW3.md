# GW3: on a slow line, a write of over 4 KiB waited for a turn of every step that was reading

Found by the tester of the fix of [XP6](XP6.md), which had covered only small reads.

- **Showed.** At 512 kbit/s, behind reads of 150 steps with 5 kB of arguments, six of six pages of 6 kB missed a deadline of 15 s.
- **Cause.** Large orders cross in pieces, with a turn for each step. A round took 12 s, and a write must arrive within 4 s. Replies took their turns the same way.
- **Fix.** On every link, a namespace's reads share one turn, and take turns at that by step. Each step that writes keeps a turn of its own.
- **Test.** `OutgoingParcelsTest`, seen failing. In the tester's case all six pages now complete within 1.9 s, and the reads take 51 s as before.
- **Cost.** Reads get less of a full line while many steps write. A namespace no longer gets more of it by reading in more steps.
- **Not chosen.** Writes always first: a long burst of them would stop all reads.
