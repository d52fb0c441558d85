# G7. Three smaller untruths

Found by the tester of commit and rollback.

- **Showed.** A poll's retries outlived `for`. Equal items shared one call. A sharer in doubt showed arguments that nobody sent.
- **Cause.** Only a reply made a poll look at `for`. A call was named by its arguments alone. `WriteTurn` used the sharer's own order.
- **Fix.** Retries end with `for`. A call's name counts the earlier equal items. A sharer's entry has no arguments.
- **Test.** `RetryTimeTest.aPollsRetriesEndWithItsFor` and `EqualItemsTest`, which failed before. All three checks of the original case hold.
- **Cost.** More calls for a list with repeats.
- **What went wrong.** The simulator took `retry_for` for a poll's least time, and now takes the lesser of that and `for`.
