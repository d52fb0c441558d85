# F103. A node with a comma in its data directory never starts

A lead of the tester of the replicated core, a model. Another model followed it.

- **How it showed.** `init` succeeded, and no replica ever opened its log. With `${user.name}` in the path, the log was looked for in another directory.
- **Cause.** Ratis keeps its directories as one text, which it splits at commas and in which it expands variables.
- **Fix.** `Settings` hands Ratis the path itself.
- **Test.** `OddPathTest`, which failed for both names without the fix.
- **Cost.** None.
