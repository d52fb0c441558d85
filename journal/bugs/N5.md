# N5. An alert first heard of late ran again after safe restarts

Found by the tester of clients, a model.

- **How it showed.** A firing whose silence ended after ten minutes paged again when the monitoring restarted.
- **Cause.** The proof ran from the first delivery, and stayed behind by its delay.
- **Fix.** As in [L3](L3.md): the sender's clock says how long it has lasted.
- **Test.** `FiringsTest`.
- **Case.** `silenced-alert-with-a-clock` holds. The original case sends no clock, and so was not run: it would still show a second workflow.
- **Cost.** It needs the annotation, and format 3.
