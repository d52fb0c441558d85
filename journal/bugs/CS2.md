# CS2: a doubt that its workflow has left behind is not under "Needs a person"

**Found by** a model that tried the console in Chromium.

**Cause.** The store made rows for such doubts only if the query asked for doubts alone.

**Fix.** It makes them for every query. The row shows the doubt in place of a timer, but an approval or a hold still comes first.

**Test.** `FiguresTest.aDoubtThatItsWorkflowHasLeftBehindNeedsAPersonAndIsListedOnce`.
