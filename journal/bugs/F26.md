# F26. A write still left without a misspelt argument

Found by a tester of the fixes. It is what remained of [K5](K5.md) and [U7](U7.md).

- **Showed.** A DELETE left with no filter, and its step showed the argument as sent. The slip was inside an argument, or the tool's `output` read all of `args`, or its `output` or `max_rate_per` named the wrong argument.
- **Cause.** What a tool used counted as sent, and only top-level names were looked at.
- **Fix.** `UnsentArg` finds every field, at any depth, that no request holds. One stops a call only if the workflow's first definition of the tool sent it, or if it looks meant for a name that is missing beside it. A new runbook is refused for the same, and for a written field that nothing reads.
- **Not taken.** To refuse all that is unsent would stop right runbooks, as in [F21](F21.md): a whole pod passed for its name, or a `team` that only picks a bucket.
- **Test.** Two stories in `WriteAsGivenTest`, which were marked as failing, and `UnsentArgsTest`, which also has the runbooks that must go on working. They fail without the check. The finder's script holds, 1 run of 1.
- **Cost.** A DELETE with a written, unsent field fails if an optional one beside it is absent, until the step names that. The rule for data was narrowed by [F63](F63.md). A field that a tool reads in a loop cannot be checked, since the whole list then counts as sent.
