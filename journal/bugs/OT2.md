# OT2. After a clock's lead was ended, nothing expired

Found by a tester of the operator's tools.

- **How it showed.** One workflow ended while the cluster's time was 30 days ahead. After the manual's steps to end that lead, 150 later ones stayed, at over four times the budget.
- **Cause.** Expiry walks the endings in order, and stops at the first that is too young.
- **Fix.** An ending that lies in the future gets the date of the next one that does not. If none follows, it gets the time at which this process found it so. Both are later than its true end, so no history or id goes early.
- **Not chosen.** Passing over such endings. A long lead can fill the budget with them, and all new history would go in their place.
- **Tests.** Both of `EndingDatesTest`, which failed before.
- **Cost.** One binary search of the endings.
