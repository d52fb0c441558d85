# CR6. Wrong guesses spent an undeclared rate, and pages were lost

Found by the tester of the core.

- **Showed.** Confirmed reads needed 91% of a server's rate. Accuracy fell, a read got 429 with a `Retry-After` longer than its `retry_for`, and its page was skipped.
- **Cause.** Only open guesses could crowd a read out. A rate also counts those that have ended.
- **Fix.** A 429 or a `Retry-After` within a minute of any node's guess at that server counts as crowding. The read then has up to a minute more.
- **Test.** `CrowdedServerTest.aReadThatIsThrottledSoonAfterWastedGuessesWasCrowdedOut`, which failed before. The case sent 180 of 180 pages.
- **Cost.** An optional read that would have been throttled anyway holds up its workflow for that much longer.
- **Why only a minute.** The refusal is the same whether the guesses or the server's other callers spent the rate. In the second history, to wait an hour breaks `retry_for`, and holds up the page that it was set for.
- **Writes.** One with a short `retry_for` was lost in the same way, and now has that minute too. An optional one, or the holder of a shared key, gets a tenth of a deadline at most. A new leader can grant the minute again. `ThrottledByGuessesTest.aWriteHasAMinuteMore` failed before.
