# B4. False figures and labels in the console

Found by a test in a browser, by a model.

- **How it showed.** Nine figures or labels were untrue.
- **Cause.** Each took a missing value for zero, or a part for the whole.
- **Fix.** Live workflows are unknown while a shard has no leader, and a lone survivor is not called sick. A step with calls of its own is not drawn as another's. A doubt names its item. A resend that a cancel has overtaken says so. The advice after a failure says when a resume cannot help. The item that fails a step counts in its calls and time, and items with no call in its total. A step's `resolved` lists each item. "Data" is the size of the data directory.
- **Test.** `OnCallTest` and `TruthTest` cover the first and the advice. `NextStepsTest` covers the items; its tests of the count and of the failed item failed before. `TruthTest` fails without the list of resolutions. `DataSizeTest` and `AdminTest` cover the size. The other texts have no test.
- **Case.** There is none.
- **Cost.** The total, the list and the size need format 3. A status walks the data directory, and waits 100 ms at most for that.
