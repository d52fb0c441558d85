# FW7. An emptied filter passed for the tool's own, and chunks for an output

Found by a tester of the fixes to workers.

- **Showed.** A DELETE with `has(args.labels) ? args.labels.filter(...).join(',') : ''` left with an empty selector when nothing matched. And a reply that really was chunked twice was committed with its inner framing.
- **Cause.** The fix of [CA5](CA5.md) took any blank that outlasts filled arguments for the one that the tool spells. That of [WI10](WI10.md) took every second `chunked` for a copy.
- **Fix.** A blank is the tool's own only if all else in the expression passes its arguments on whole. A body under a doubled header is refused if it begins like a chunk.
- **Cost.** A tool with `''` beside a filter must write `null`.
- **Test.** `OmissionsTest.emptyTextFromTheArgumentsStopsOnlyADelete`, `UnusualRepliesTest.chunksInsideChunksAreNoOutput`.
