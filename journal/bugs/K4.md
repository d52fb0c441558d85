# K4. A new leader repeated a read before its `Retry-After`

Found by the project's own journal, simulator and tests.

- **Showed.** Eight of 18 reads were sent again 9 s into a pause of 300 s.
- **Cause.** The pause was in memory only, and the worker was told to forget the refusal at once.
- **Fix.** It is logged with [K3](K3.md)'s record. The worker also keeps the refusal, and a new leader adopts it, which covers early reads and older formats for two minutes.
- **Test.** `InheritedRetriesTest.aRetryAfterIsKept` and `RetryTimeTest.aNewLeaderKeepsAPauseThatNoLeaderHasHeardOf`, which failed before. The simulator now judges `Retry-After`. The original case holds.
- **Cost.** Each change of leader adds 0.4 s to the pause.
- **What went wrong.** A first planted bug, a pause forgotten as the turn comes, survived 3,000 seeds: the simulator's rule sees few early refusals. In 52,000 seeds that rule then found five more ways round a pause: the same request under another barrier, and a refusal that came after its step's time-out. `Pauses` now keeps it by request.
