# Catching up filled a small heap (fixed)

- **Found by** a tester, on real processes, in two runs of two.
- **Showed.** Three coordinators had 256 MiB each and 64 shards. One was paused while 448 replies of 1 MB were logged. About 13 s after it woke, it ran out of memory and exited. The other two ran on.
- **Cause.** [Larger requests](../far-followers.md) had just come in. Each shard's leader sent up to 4 MiB, and the follower read them all at once.
- **Fix.** A request is at most a 1,024th of the heap, and never less than the one record that it always was. The tester's script then held, in one run.
- **Test.** `AppendSizeTest.aSmallHeapGetsOneRecordAtATime`.
- **Left.** The leader goes by its own heap. A follower with a far smaller one is not protected.
