# A line of a stdio server's log passed for its answer

From [a tester's lead](../leads-of-workers.md).

- **Cause.** Any JSON with the call's `id` counted, since some servers leave out `jsonrpc`.
- **Fix.** Once a server has answered with `jsonrpc`, a line without it is passed over.
- **Cost.** None.
- **Test.** `StdioServersTest.aLineOfItsLogIsNoAnswer`.
