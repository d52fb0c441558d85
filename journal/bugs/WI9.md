# WI9. A 429 with a long date put a write in doubt

Found by the tester of the connectors (wire).

- **Showed.** A `Retry-After` as JavaScript prints a date gave "the reply could not be read".
- **Cause.** Netty's date parser gives null for what it cannot read, but throws past 64 characters.
- **Fix.** `RetryAfter` takes such a text for no date. It reads `Date` too, and serves token and MCP servers as well.
- **Cost.** None.
- **Test.** `UnusualRepliesTest.aDateThatCannotBeReadAsksForNoPause`.
