# WI10. A 200 with both a length and chunks was called cut short

Found by the tester of the connectors (wire).

- **Showed.** The read was retried until it failed, and the write was in doubt. So it was with chunks under HTTP/1.0, or declared twice.
- **Cause.** Netty's decoder refuses all three by default.
- **Fix.** The chunks count, as RFC 9112 allows, and the connection is closed. Netty deletes the length when it lets such a reply pass, so `ReplyHeaders` notes it as the line is added.
- **Cost.** One new connection for each such reply.
- **Test.** `UnusualRepliesTest.chunksCountUnderAnUntidyHeadButTheirConnectionIsNotUsedAgain`.
