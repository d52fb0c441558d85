# WI12. An MCP tool's log lines counted as its result

Found by the tester of the connectors (wire).

- **Showed.** After 4.4 MB of notifications, a result of four letters failed a read and put a write in doubt.
- **Cause.** The bound on a body was applied to the whole stream, of which nothing was kept.
- **Fix.** `SseReader` bounds each event, and the room counts what is held. The old bound also hid two others, which now stand alone: a stream pauses while its reader is behind, and only 16 of a server's pings are answered at once.
- **Cost.** None. A compressed stream is decoded at its end, so it still counts whole.
- **Test.** `McpCallsTest.logLinesDoNotCountAgainstTheSizeOfAResult` and `oneEventIsBoundedLikeAnyReply`.
