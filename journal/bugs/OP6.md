# OP6: a bulk resolve settled the write of a sender that was not in its list

Found by a tester of the operator's tools. A list named only a sharer that had carried on, and the unlisted sender paged again.

- **Cause.** An item whose doubt was not shown passed for its own sender.
- **Fix.** Its write is also looked up among the doubts that its steps have carried on past.
- **Test.** `BulkTest.aSharerThatHasCarriedOnNeedsItsSenderInTheList`, which failed before.
- **Cost.** None.
