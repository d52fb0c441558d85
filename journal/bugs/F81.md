# F81. A spare label still stopped a notice

Found by a tester of the fixes. It is what remained of [F21](F21.md) and [F63](F63.md).

- **Showed.** A pager read `args.?node`, and `on_failure` passed it an alert's labels, which had `severity` and no `node`. Nobody was paged, and only the log said so.
- **Cause.** A notice had two checks, and F63 kept only the second for a DELETE. The first still took any spare top-level name for a slip if an optional one was absent.
- **Fix.** Neither check is made unless the notice is a DELETE, as the docs said. A name that a runbook spells out is still checked when that is applied.
- **Test.** `UnusedArgsTest.aNoticeThatIsNoDeletionIsSentWhateverItsSpareArguments`, which failed before. It replaces a test that expected such a notice to be lost, whose two checks are now made of a step's write. The finder's script holds, 1 run of 1.
- **Cost.** A notice whose data misspells an optional name leaves without that value. A step's write is unchanged, and keeps the cost that F21 names.
