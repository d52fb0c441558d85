# F29. The room for arguments held up other buckets, priorities and idle tools

Found by a tester of the fixes. It came with [K1](K1.md).

- **Showed.** Behind 700 writes that queued at a rate, or 700 polls between their rounds, six small `high` workflows were not sent in 20 s.
- **Cause.** A write took room before its limit, a poll kept it through its pauses, and one line served a whole tool in the order of arrival.
- **Fix.** A write takes room once it has its place, from a room that only attempts use. A poll gives its room back between rounds. Reads wait in lines by step, priority and bucket.
- **Test.** Three stories in `ArgsRoomTest`, which failed before. The finder's script holds.
- **Cost.** The two rooms together are an eighth of the heap. A read that queues or backs off still keeps its room, and holds up later large reads of the same step, priority and bucket.
- **What went wrong.** The first version kept a write's room while it queued again, and three of 2,000 seeds hung: writes with room waited for places that writes without room held.
