# G2. A `for_each` that failed hid an item in doubt

Found by the tester of commit and rollback.

- **Showed.** The state said "after 2 of 3 items: HTTP 404", and nothing of the first item's lost reply.
- **Cause.** Items in doubt were looked for only after the last item.
- **Fix.** The step's error names them, and gives the first one's reason.
- **Test.** `LastingDoubtTest.aLoopThatFailsOrIsCancelledNamesItsItemsInDoubt`, which failed before. The original case holds.
