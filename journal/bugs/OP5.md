# OP5: a resolve's preview hid the sharers past 1,000

Found by a tester of the operator's tools. Of 1,200 workflows that shared one doubt, the preview listed 1,000, with `more: false`.

- **Cause.** `more` went by the number of senders alone.
- **Fix.** It is also set if a listed sender has a sharer that is not listed. The word still reaches that sharer, as a shared key promises.
- **Test.** `BulkTest.aPreviewThatLacksSharersSaysThatThereAreMore`, which failed before.
- **Cost.** None.
