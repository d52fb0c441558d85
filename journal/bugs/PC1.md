# PC1: a stdio MCP write was resent with no key

- **Found by.** The tester of pools and connectors, a model.
- **Showed.** A tool with `deduplicates` paged twice after one time-out.
- **Cause.** Over HTTP the key is a header, and a plain command gets a variable. A stdio server got neither.
- **Fix.** Each write has it in `_meta`. The request's id stays a counter, since some servers take only numbers, and MCP forbids using one twice in a session.
- **Cost.** The server must read it there.
- **Test.** `StdioServersTest.everyAttemptAtAWriteHasItsKey`.
