# `split` with a negative limit gave too few parts

- **Found by** a tester of the fixes. 76b0e516 has it too.
- **Showed.** `',,'.split(',', -1)` gave `["", ","]`, and an empty text failed its step.
- **Cause.** The library turns a negative limit into the text's length, and a text of separators has one part more.
- **Fix.** In the third dialect a negative limit is none. Open workflows, their resumes and all keys keep the library's answer.
- **Tests.** `ExpressionsTest.aNegativeLimitSplitsAtEverySeparator`, which failed before, and the next. `TextPiecesTest` holds the second dialect to the library, and the third too but for this.
- **Cost.** A pool may have older workers. So a write whose request has such a `split` is in doubt if its resend passes between an older one and a newer, as for [a sorted loop](WI14.md).
