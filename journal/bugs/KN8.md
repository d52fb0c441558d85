# KN8: a stored runbook's write left without its misspelt selector

It was a stated limit, and the tester of backups and upgrades showed it. A runbook of 0.2 passed a whole object with `selecter` to a restart, which then reached every pod.

- **Cause.** Such a write was stopped only if the unsent field was its object's only one, so that a stored page would not be lost for a spare field.
- **Fix.** It fails unsent whenever the object has an unsent field and lacks one that the request reads, if the request picks optional fields from it. Those are the steps that `validate` refuses, so the upgrade step finds each.
- **Missed at first.** A notice that is no DELETE was still sent, since nothing else would tell anybody. But a notice can be a restart too. One that `validate` refuses is now reported lost in the same case, in `undelivered_notices`, the log and the metric (`MisspeltNoticeTest`).
- **Wrong guess.** To drop the old condition altogether would also fail a request that reads a required name only under a condition, of which `validate` says nothing.
- **Test.** Two rows of `UnsentArgsTest` asserted the old behaviour, and now assert this. They failed before. Three new rows guard what must still be sent.
- **Cost.** A stored runbook that `validate` refuses can fail where it used to page.
