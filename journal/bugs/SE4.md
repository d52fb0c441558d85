# SE4: a doubt of an `at_once` did not say which write it was about

Found by the tester of the core. Two items had equal keys, and the second's doubt had neither `args` nor `shared_from`.

- **Cause.** A doubt was described from its member's own write, and this member had none.
- **Fix.** `GroupDoubts` describes the write that the doubt names, so both items show the same arguments and keys.
- **Not chosen.** The workflow's own id in `shared_from`. A bulk resolve and the console would take it for a sharer.
- **Test.** `GroupDoubtsTest.anItemThatSharesAnothersWriteShowsThatWrite`, which failed before.
- **Cost.** None.
