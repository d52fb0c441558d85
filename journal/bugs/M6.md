# M6. One alert route stopped the metadata group for good

Found by the tester of the replicated core.

- **How it showed.** A route whose 720 label names had one hash was committed. No replica could then apply it, and restarts did not help.
- **Cause.** `Codec` could encode a map that its own parser refused as an attack on its table of names. A leader's own proposal was first decoded after the commit.
- **Fix.** The parser takes colliding names and any length of text, so a log that has the entry now applies. The leader decodes each update before it appends it. Below the third format, a change must also pass a parser with the old settings.
- **Test.** `AlikeNamesTest`. It fails with the fix taken out.
- **Case.** `route-stops-the-metadata` holds, 1 run of 1.
- **Cost.** Such a change gets 503 until an upgrade has ended. The old parser's table depends on what it has read before, so the trial can misjudge a map that is just at its limit.
- **What went wrong on the way.** A second test expected a name of 60,000 characters to stop the old parser too. It failed: Smile has no such limit.
