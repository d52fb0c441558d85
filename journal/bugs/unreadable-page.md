# A write completed on a sign-in page that the worker could not read

Left over from [WI5](WI5.md) and [FW2](FW2.md).

- **Showed.** A page with no type completed a write if it was in `br`. So it did in an unnamed coding, in four layers, in unmarked UTF-16 or in UTF-32, when cut before its first tag, and when it was over 4 MiB.
- **Cause.** A body passed for the tool's unless a page was seen in it, even if nothing could be seen.
- **Fix.** A body that cannot be had whole completes a write only if its type, or enough of its start, shows that it is no page. `text/plain` and `application/octet-stream` show nothing. A body that is too large keeps its first 32 KiB for that.
- **Not chosen.** A doubt for every unusable body. The manual lets a write complete on a large, binary or broken JSON reply, and those show what they are. So does a reply that announces no body and has none.
- **Wrong guess.** At first no type counted, nor plain JSON under a false coding, nor megabytes of spaces. `ContractTest` failed on the last two.
- **Missed by that fix.** A tester saw a page in `br` complete a write because it was labelled JSON. And a second reader objected that real JSON in `br` under a vague type had become a doubt. Both came of judging by the type. `Glimpses` now decodes the first 128 KiB of `br` and `zstd`, only to look for a page. No type vouches for a coding that cannot be looked into at all.
- **Cost.** Two small libraries in pure Java, and up to 16 MiB of heap for a moment, on one thread. A reply in any further coding puts its write in doubt, and so does one that is damaged from its start under a vague type. A page and an answer then look the same, and to complete on the page would lose the write.
- **Test.** `UnusualRepliesTest.aBodyThatCannotBeToldFromAPageDoesNotCompleteAWrite` and `aBodyInAnotherCodingIsJudgedByWhatItHolds`.
