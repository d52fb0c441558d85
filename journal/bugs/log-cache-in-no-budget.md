# The log's cache ended a small coordinator

- **Showed.** One coordinator of 256 MiB, with 24 shards and threads for 16 cores, met [eleven loads at once](../one-plan-of-memory.md#a-second-trial). It lived for 60 s in one run, and ran out of memory after 75 s in a harder one.
  Of 172 MB that lasted, 84 were log entries in Ratis's cache, which no budget counts.
- **Causes.** Ratis drops closed segments only when it closes the next, and a large entry's are not applied by then. The last record of an entry was a slice, which kept the whole entry while its segment was open.
  And a segment had 2 MiB on any heap.
- **Fix.** A replica that has applied its whole log has Ratis look again. The records that can stay in the open segment are copies. A segment is a 512th of the heap, from 0.5 to 2 MiB.
  The harder run then lived for its 150 s. The three were not tried one by one.
- **Test.** `LogTest.aLargeEntryLeavesTheHeapOfAnIdleLeaderAndStillReachesALateFollower`, which failed before.
- **Cost.** An entry that is larger than a segment has up to one segment copied. Under 1 GiB, segments are closed up to four times as often. Neither was timed.
- **Left.** The cache is still in no budget: a replica keeps its open segment, and one for each follower that is behind.
