# K11. A costly notice held up its shard

Found by the project's own journal, simulator and tests.

- **Showed.** Another namespace's requests took up to 5 s.
- **Cause.** After a write, an approval or a doubt, the notice was evaluated on the leader's turn, since its cause had to be logged at once.
- **Fix.** The cause is logged with `Progress.owedNotice`, and the notice is worked out aside. The workflow begins no step and does not end until it is sent.
- **Test.** `OwedNoticeTest`. All of it failed before. The original case holds.
- **Cost.** It needs format 3. Meanwhile the workflow shows its failed step and is still running. A second notice of one loop, while the first is owed, is evaluated at once.
- **What went wrong.** A first version threw when the doubt was in the last step.
