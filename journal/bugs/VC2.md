# VC2. A guess's 404 from before a write made a rejection final

Found by a tester of the core, a model.

- **Showed.** The real read got 423 as the copy of a refuted guess, which then got 404. The step failed, and `serial` paged.
- **Cause.** Since [RC1](RC1.md), a rejected copy excused only a 409, whenever it had been sent.
- **Fix.** One from before the read's barrier, or too old for it, excuses any rejection. Such copies are never sent again, so two reads cannot excuse each other for ever.
- **Not chosen.** To compare statuses. An outcome does not carry one, and a tool may use 400 for both.
- **Test.** `ConflictTest.aCopysRejectionFromBeforeAWriteSaysNothingOfTheReadAfterIt`. The tester's case pages.
- **Cost.** One more call for a true rejection there.
