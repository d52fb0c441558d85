# F26. A write still leaves without a misspelt argument

Found by a tester of the fixes. It is what remains of [K5](K5.md) and [U7](U7.md). **It is open.**

- **Showed.** A DELETE left with no filter, and its step showed the argument as sent. The slip was inside an argument, or the tool's `output` read all of `args`, or its `output` or `max_rate_per` named the wrong argument. The finder's script still shows all four.
- **Cause.** `Endpoint.argsUsed` counts what `output` and `outcome` read as used. `UnusedArgs` counts `max_rate_per` too, and looks only at top-level names.
- **Test.** Two stories in `WriteAsGivenTest` are marked as failing, for the first two. In the other two the tool does use the argument, which may be meant.
- **Why it is open.** No fix has been tried. A stricter check would stop more stored runbooks, as in [F21](F21.md).
