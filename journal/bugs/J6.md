# J6. A lost notice showed only in a log

- **Showed.** The `on_failure` tool answered 500. The workflow's state and page said nothing of it.
- **Cause.** A notice is forgotten once nothing more can come of it.
- **Fix.** It leaves a [postscript](J2.md), which the state shows under `undelivered_notices`. So do a notice whose arguments cannot be evaluated, and one that is being tried again or is held.
- **What went wrong.** The first form also showed a first attempt as `sending`. Nearly every failed workflow's state then changed after its end, and the fault run said so.
- **Test.** `PostscriptTest`, `TruthTest.aNoticeThatIsLostAfterTheEndIsShown`.
