# An undo that a cancel had withdrawn stayed in the log

It was never sent, but only the next leader would have forgotten it.

- **Cause.** `UndoTurn` let go of its write only when that had an entry. Seeds 2308 and 2941 found it.
- **Fix.** It also does when it is stopped.
- **Test.** `UndoingTest.anUndoThatIsWithdrawnIsForgotten`.
