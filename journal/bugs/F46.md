# F46. A shard that resumes from an older disk hangs at shared keys and at limited tools

Found by a tester of the operator's tools, a model.

- **How it showed.** With one replica, a coordinator got an older copy of its disk, and its shards went from term 4 to term 3. About 15 of 24 new workflows then never ended, while `status` exited with 0.
- **Cause.** The other coordinators' keys, limits and counts remember the highest term of each shard, and take a lower one for a deposed leader's. [Q2](Q2.md) had mended only the workers.
- **Fix.** `UsedTerms` notes the highest claim to each group in the beats, and the process that made it. It answers a lower claim, or the same from another process, with that term. If the replica still leads as it claimed, it steps down to that term, and the next leader's is higher. That serves a majority with old disks too.
- **Test.** `UsedTermsTest` and `SkippedTermsTest`. They test new code, so the run without the fix is the tester's.
- **Case.** `rolled-back-shard-hangs-keys-and-limits.mjs` held, and so did its variant `same`.
- **Cost.** One election after such a start. A leader of an older release ignores the message.
- **On the way.** A term from the clock, for a sole replica, was dropped: every founder starts as one, and it would not help a larger group. So was mending each place that remembers a term, since the next such place would bring the bug back.
