# F51. A field that was `null` stopped a `for_each` half-way

Found by a tester of the fixes. It came with [F21](F21.md).

- **Showed.** Whole items went to a PATCH that reads two of their fields. The item with `owner: null` failed unsent, and its error blamed a spare field.
- **Cause.** A name whose value was `null` counted as missing, so the spare field looked like its misspelling.
- **Fix.** A `null` counts as given, at any depth.
- **Test.** A row of `WriteAsGivenTest.aWholeObjectMayHaveSpareFieldsIfItHasAllThatTheToolReads`, which fails if the spare field is refused. The finder's script holds, 1 run of 1.
- **Cost.** None.
