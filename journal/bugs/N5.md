# N5. An alert first heard of late ran again after safe restarts

Found by the tester of clients, a model. **Without the annotation it pages again, which is now a stated limit.** The estimate below [is gone](Z6.md).

- **How it showed.** A firing whose silence ended after ten minutes paged again when the monitoring restarted. So did one that had expired once, and then gone on.
- **Cause.** The proof ran from the first delivery, and stayed behind by its delay. A resolved notice ended it for good.
- **Fix.** As in [L3](L3.md), the sender's clock says how long it has lasted. Without that clock, the proof returns once repeats have kept coming for 305 s after the resolved notice. Held deliveries that arrive together cannot do that.
- **Test.** `FiringsTest`. Its stories now demand the page.
- **Case.** `silenced-alert-with-a-clock` holds. The original case sends no clock, and so was not run: it would still show a second workflow.
- **Cost.** It needs format 3.

## Why the rest has no fix

A delivery without the annotation has one time, `startsAt`. Let Forkline hear start time A from minute 0 to minute 30, and start time B, which is A plus 33 minutes, at minute 31. Two histories give exactly those requests.

| | The sender's clock | What happened | Right answer |
| --- | --- | --- | --- |
| 1 | Right | The alert began at minute -10, under a silence. Prometheus restarted at minute 23, and Alertmanager at 31. | No workflow |
| 2 | 8 minutes slow | The alert began at minute -2, under a silence. It recovered after minute 30, and fired again before a resolved notice was sent. | A workflow |

Any rule gives both the same answer, so it repeats a page in the first or loses one in the second. We repeat it.

| Other evidence | Why it does not settle it |
| --- | --- |
| B itself shows that the sender's clock has reached B. | That is true in both. |
| Other alerts of the same sender show its clock. | There may be none, and `generatorURL` does not name a clock: a pair can share one external URL. |
| No resolved notice came. | None comes in the second history either. |
| The request's headers | Alertmanager sends no time in them. |
| The end time of an earlier firing | It shows the sender's clock, but this may be the alert's first firing. |

Another model checked this argument later, and found no gap. It rests on not trusting the sender's clock: trusting it would lose the page of the second history.
