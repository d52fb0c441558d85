# CA3. A handshake that hung lost a page

Found by the tester of calls to tools.

- **Showed.** Behind a firewall that ignores a hello of over 1,200 bytes, a write with `timeout: 5s` failed unsent. Release 0.2 sent it.
- **Cause.** BoringSSL's hello had a post-quantum share, and 1,410 bytes. The JDK's TLS took over only after a failed handshake, and the call's own time-out did not count as one.
- **Fix.** The hello offers only the classical groups. A handshake that has no answer after a quarter of the time-out counts as failed, so the same attempt goes on with the JDK.
- **Cost.** No post-quantum key exchange with tools, as in 0.2.
- **Test.** `TlsCallsTest.soDoesOneThatNeverAnswersItsHello`, `ToolTlsTest.aHelloLeavesRoomForATicketInOnePacket`.
