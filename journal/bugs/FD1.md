# FD1: `resolve` refused a real reply while the sought item was yet to come

Found by a tester of the fixes. A later step took `steps.l.filter(r, r.primary)[0]`, and the true reply of an item that was not the primary got 400 while the other item was open.

- **Cause.** [SE2](SE2.md)'s fix knew which rows are open only where an expression picks one by its number. A read of the whole list still ran on copies of the person's output.
- **Fix.** Such a list counts as partly unknown. `Foresight` gets the rows that are known, so an output that fails whatever the others give is still refused.
- **Not chosen.** To take the whole list for unknown, which would accept a text where each row is doubled.
- **Missed at first.** A read of all of `steps`, or of `steps.?l`, still saw the copies. Each now holds the partly unknown list.
- **Test.** `OutputCheckTest.itDoesNotStandForTheItemsThatAreYetToReply`. Four of its five rows failed before.
- **Cost.** None.
