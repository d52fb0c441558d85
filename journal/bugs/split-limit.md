# `split` with a negative limit gives too few parts (open)

- **Found by** a tester of the fixes. 76b0e516 has it too.
- **Shows.** `',,'.split(',', -1)` gives `["", ","]`, and an empty text fails its step.
- **Cause.** The library turns a negative limit into the text's length, and a text of separators has one part more.
- **No fix has been tried.** It belongs in the third dialect, since an open workflow must keep its values.
- **Test.** `ExpressionsTest.aNegativeLimitSplitsAtEverySeparator` is marked.
