# C2. A resume repeated or dropped writes, passed a guard, or stopped its shard

Found by a review of the decision core, and by trying the product as a new user would.

- **Showed.** With `workflow.started_at` in a list or a guard, a resume restarted a pod twice, passed an `end: failed`, or made every leader throw.
- **Cause.** The resumed workflow had a new id and start, and inherited its items by position.
- **Fix.** `Submission.origin` gives its steps the first run's id and start. Notices keep its own id. [L1](L1.md)'s comparison ends those that are already stuck.
- **Test.** `ResumeTest`, which failed before. All five original cases hold.
- **Cost.** Until a cluster has format 3, a runbook that reads `workflow` cannot be resumed. A resume's reads that are pinned to `workflow.started_at` ask about the first run's time.
