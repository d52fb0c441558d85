# A restored cluster could ignore its disk budget for ever

Read by a tester of the operator's tools.

- **Cause.** The budget is waived while a restore spreads, which lasted until every coordinator in the node's config had joined. One that never did let the disk fill to its last GiB.
- **Fix.** That wait ends a week after the restore, when the backup's history has expired by default.
- **Test.** `RestoreSpreadTest#aNamedCoordinatorThatNeverJoinsIsNotAwaitedForEver`.
- **Cost.** With a longer `history`, a coordinator that joins a released cluster after a week may come too late for some of it.
