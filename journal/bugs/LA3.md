# LA3: one notice that meets a bug takes its workflow's other notices with it

**Found by** a tester, a model, on coordinators with 256 MiB of heap.

A runbook's `on_end` built a text too large for that heap, so its workflow was set aside. At its deadline the workflow failed, and its sound `on_failure` was not sent either.
With the text in `on_failure`, `on_end` was lost. Both show under `undelivered_notices`. With the text in a step, both notices were sent.

**Cause.** `ParkedNotices.muted` and `Quarantine.mutes` stood for all of a workflow's notices.

**Fix.** A notice whose arguments meet a bug is lost alone. If sending one ends a leader's term, the next leader still drops them all, since it cannot tell which it was. No known input does that.

**Test.** `HeapTooSmallTest.aParkedWorkflowsNoticeThatDoesNotFitIsLostAlone`. The fix has not been run on real processes.
