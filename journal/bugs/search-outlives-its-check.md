# A search went on after its write had taken up a tool with no `settle`

Its reply then made the leader throw. Seed 13344 found it.

- **Cause.** A write that proved unsent followed its tool's new definition before the search was told, and only a write with a check told it.
- **Fix.** The search is told first.
- **Test.** `SettleTest.aSearchEndsWhenItsUnsentWriteTakesUpAToolWithNoCheck`.
