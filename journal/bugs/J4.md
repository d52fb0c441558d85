# J4. A hedged call counted as committed and as discarded

- **Showed.** 305 workflows of one read, 67 of them hedged, showed 372 committed calls and a waste of 0.18, not 0.22.
- **Cause.** Committed calls were a step's attempts, which hold the losers too.
- **Fix.** The leader says how many of a step's own attempts it discarded, and those are left out. A failed attempt that was retried still counts as committed, and never as discarded; a first browser test wrongly expected otherwise.
- **Test.** `OperatorViewTest`, and `OnCallTest.aDiscardedCallIsNotAlsoCountedAsCommitted` in Chromium.
