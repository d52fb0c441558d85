# WI1. An MCP write was repeated for a word in a 400

Found by the tester of the connectors (wire).

- **Showed.** A tool named `end_session` acted, and its framework answered 400 with that name in the text. The write was sent seven times, and its error hid the text.
- **Cause.** `McpCall` took any 400 with "session" or "not initialized" for a lost session. That came with the fix of [Y15](Y15.md).
- **Fix.** For a write's call only a 404 in a session counts, as the protocol defines. The words still count for reads and in the handshake. The error quotes the reply.
- **Not chosen.** The SDKs' exact phrases are still a guess. A ping proves nothing either, since a server may act, answer 400 and restart.
- **Cost.** A write whose server restarts after the handshake, and says so with a 400, now fails.
- **Test.** `McpCallsTest.noWordsProveThatAWriteMayBeSentAgain`.
