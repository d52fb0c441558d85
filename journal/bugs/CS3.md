# CS3: a step that a cancel or the deadline cuts short is not shown

**Found by** a model that tried the console in Chromium.

**Cause.** Such a step has no record, and the end did not name it.

**Fix.** The end names it, whatever kind of step it is.

**Test.** `FiguresTest.anApprovalThatIsCutShortHasItsRowAndIsNamed`.
