# KN38: HTTP/2 streams filled a coordinator's heap

- **Found** by reading, and shown while [HE6](HE6.md) was mended. We sent 14 kinds of flood to a real node of 256 MiB, with and without TLS. One ended it: 600 TLS connections that each open 700 streams and end none.
- **Cause.** Netty decodes the rest of a read after its connection is closed, and those streams were in no account. A stream also takes 3.4 to 5 KiB, and was counted as 2.
- **Wrong guess.** That the size alone was the cause. With it mended, the node still died or hung in 3 of 3 runs.
- **Fix.** A cut drops the frames that are not yet decoded, and a stream counts as 4 KiB. The same flood then left 36 to 39 MiB in use, in 3 runs.
- **Test.** `ConnectionWatchTest` failed before.
