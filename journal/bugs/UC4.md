# UC4: `resolve` accepts more outputs that must fail

**Found by** the tester of the fixes in the core. It is **open**, and no fix was tried.

**Cause.** The check does not carry a later `for_each`'s length or items to that step's readers. It also puts the known part of a text to a tool only for placeholders, and not for `+`.

**Why it waits.** To refuse the first kind would refuse true outputs, which is why a part of [TC5](TC5.md) was undone. The second needs `Foresight.sketch` to keep a text's known parts.

**Test.** `OutputCheckTest.anOutputThatLeavesALaterListTooShortIsRefused`, marked.
