# LA3: one notice that meets a bug takes its workflow's other notices with it

**Open. Found by** a tester, a model, on coordinators with 256 MiB of heap.

A runbook's `on_end` built a text too large for that heap, so its workflow was set aside. At its deadline the workflow failed, and its sound `on_failure` was not sent either.
With the text in `on_failure`, `on_end` was lost. Both show under `undelivered_notices`. With the text in a step, both notices were sent.

**Cause.** `ParkedNotices.muted` and `Quarantine.mutes` stand for all of a workflow's notices. They should be kept for each kind.

**Test.** None yet.
