# B4. False figures and labels in the console

Found by a test in a browser, by a model.

- **How it showed.** Nine figures or labels were untrue.
- **Cause.** Each took a missing value for zero, or a part for the whole.
- **Fix.** Live workflows are unknown while a shard has no leader, and a lone survivor is not called sick. A step with calls of its own is not drawn as another's. A doubt names its item. A resend that a cancel has overtaken says so. The advice after a failure says when a resume cannot help. "Data" is now called "Flushed data", which is what it counts. **Still open:** a failed item's call and time, items with no call, a second resolution in one step, and the size of all data.
- **Test.** `OnCallTest` and `TruthTest` cover the first and the advice; the other texts have no test. Two open rows are in `NextStepsTest`, marked as known bugs.
- **Case.** There is none.
- **Cost.** None.
