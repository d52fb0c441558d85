# Y5. An MCP list of one item was no list

- **Showed.** The Python SDK sends one text block for each item, so `size()` of a list of one gave the length of its text.
- **Cause.** A lone block is unwrapped, and nothing could ask for the blocks.
- **Fix.** `replies: content`. The default stays: a list of one text and a lone text are the same bytes, and most tools mean the text.
- **Test.** `McpCallsTest.theBlocksOfAResultCanBeHadAsAListHoweverFew`, which failed before.
