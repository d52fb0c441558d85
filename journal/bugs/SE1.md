# SE1. A prepared workflow committed a `share_for: fresh` read from before its submission

Found by the tester of serial equivalence.

- **Showed.** A second alert was prepared while a service was down, and submitted after its restart. It committed the old error count, and restarted the healthy service.
- **Cause.** Only other workflows' calls had to follow the submission. A preparation made the call as its own, which `fresh_for` alone then judged.
- **Fix.** Such a call has three ways into a workflow, and each is closed. A preparation does not start it, and does not take it from another shard's handover. A new leader adopts no speculative call of that tool for a prepared workflow. The last two matter beside nodes of the last release. A runbook that passes `workflow.started_at` to such a tool is not prepared.
- **Not chosen.** A floor on the time of the send would compare two leaders' clocks. Refusing the runbook that passes the time would break files that apply today.
- **Tests.** `PreparationTest.aReadThatMustFollowTheSubmissionIsNotPrepared` and the three after it, which all failed before.
- **Cost.** Such a read, and those that depend on it, start at the submission.
