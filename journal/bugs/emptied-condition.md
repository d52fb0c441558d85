# A DELETE left with an empty field of its form, or an empty If-Match

From [a tester's lead](../leads-of-workers.md).

- **Cause.** The fix of [CA5](CA5.md) looked only at the query.
- **Fix.** The same rule holds for the form, and for headers that begin with `If-`.
- **Cost.** A tool that means such a blank must spell it.
- **Test.** `OmissionsTest.aDeleteLosesNoFilterOfItsFormNorAnyCondition`.
