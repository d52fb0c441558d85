# TC8. A `never_guess` path through a key with a dot marked nothing

Found by a tester of the fixes, by reading, and shown on real processes by the tester of the core.

- **Showed.** `output: [hit.user.name]` was accepted, and the member `"user.name"` of `hit` was still guessed. So was the argument `filter` under `args: [filter.user]`.
- **Cause.** The path was cut at each dot, and the keys were not.
- **Fix.** Both are cut alike, with any quotes and backslashes left out. A path into an argument marks that argument. No syntax is new, so stored tools are covered as they are.
- **Tests.** The last two of `NeverGuessTest`. The first failed before.
- **Cost.** A path marks both the nested and the dotted spelling.
