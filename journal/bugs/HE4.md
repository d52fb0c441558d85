# HE4. Replies with many headers ended the workers

Found by the tester of stress (heavy).

- **Showed.** 600 reads each got 24,000 short headers, and their bodies later. Workers of 512 MiB ran out of memory.
- **Cause.** A head of 120 KB took 3 MB as objects, and no head took any room.
- **Fix.** `ReplyHeaders` stops the decoder at 256 headers or trailers. A head that outgrows the allowance of an open connection takes room before more of it is decoded, and its connection is not kept.
- **A trap.** Turning reading off does not stop Netty's decoder inside a head: it asks for more by itself. So `ReplyValve` stands before it, and feeds it 8 KiB at a time.
- **Cost.** A reply with more than 256 headers fails.
- **Test.** `CostlyRepliesTest`.
