# UW3: one namespace's costly MCP results fail another's pages

**Found by** the tester of the fixes in workers, with a `timeout` of 2 s.

**Cause.** A handshake's reply waits for the thread that [reads MCP results](heartbeat-behind-a-virtual-thread.md), and that counted as the tool's time. We had left it so, since the wait for the carrier had counted too.

**Fix.** It is a wait of the worker's, like any other.

**Test.** `ToolCallerTest.anMcpHandshakeIsNotChargedForOtherCallsReplies`, seen failing.

**Cost.** None. Such a page is still late, by one costly result for each of its turns.
