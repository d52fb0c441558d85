# WI6. A part of a compressed reply passed for the whole

Found by the tester of the connectors (wire).

- **Showed.** A log lost its last line if a second gzip member was cut or damaged in its header, or two deflate streams followed each other. A preset dictionary gave `null`.
- **Cause.** The JDK's streams take each of these for a clean end. They also recurse for each empty member.
- **Fix.** `Inflation` drives the `Inflater` itself, and refuses any byte that is left over. `PartialReplies` covers three leads of the same kind: an empty gzip body with no length, cut-off JSON under `text/plain` with no length, and a range of bytes that nobody asked for.
- **Cost.** A server that pads its gzip is refused.
- **Not mended.** A reply with no length that is cut exactly between two members is the same bytes as a whole one. `UnusualRepliesTest.norIsAGzipReplyWithNoLengthThatIsCutAfterAMember` is marked. Only a refusal of every such reply, whole ones too, would pass it.
- **Test.** `CompressedRepliesTest`, `UnusualRepliesTest.aBodyThatShowsItselfToBeAPartIsNotTheAnswer`.
