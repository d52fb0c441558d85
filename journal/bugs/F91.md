# F91. `OK queued<br>` put a write in doubt

Found by a tester of the clients. It came with [K16](K16-html.md).

- **Showed.** A gateway answered that as `text/html`. The second release gave it to `outcome`. Now each write was in doubt and each read failed, with no upgrade step, also in workflows that were running.
- **Cause.** Any common tag made a page, and replies were read alike in both [dialects](../dialects.md).
- **Fix.** A `<br>` with no text after it only ends a line. The original dialect reads pages, and a lone value under an NDJSON type, as the second release did. The changelog has the steps.
- **Test.** A row of `UnusualRepliesTest.aPageNeedNotStartWithATag`, and `DialectsTest.aReplyIsReadInItsCallsDialectToo`. They fail with the fix taken out. The finder's script holds, 1 run of 1.
- **Cost.** A notice of one line that ends with `<br>` passes for an answer, as one with no tag always has.
