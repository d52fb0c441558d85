# FW2. A write completed on a page whose gzip was refused

Found by a tester of the fixes to workers.

- **Showed.** A sign-in page came in gzip with a line end after it, and with no HTML type. The write completed with `null` and an error.
- **Cause.** The fix of [WI6](WI6.md) refuses such a body, and a refused body was judged only by its type.
- **Fix.** `UndecodedException` carries what was decoded before the fault, or the body as it came, and that is searched for a page. [A body that shows nothing](unreadable-page.md) was mended later.
- **Cost.** None.
- **Test.** `UnusualRepliesTest.aPageWhoseCompressionIsDamagedDoesNotCompleteAWrite`.
