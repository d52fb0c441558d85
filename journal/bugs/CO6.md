# CO6: a step said that later steps read `null`

- **Found by** the tester of the console.
- **Showed.** With `on_doubt` and `on_item_error` both at `continue`, they read its rows.
- **Cause.** One remark served every step that carried on.
- **Fix.** A step in doubt that has rows says so.
- **Test.** `SideBySideTest.aStepWhoseRowsAreReadDoesNotSayThatTheyAreNull`.
- **Cost.** None.
