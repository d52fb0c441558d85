# UC2. Early reads took the limit that the step in its turn needed again

Found by a tester of [TC3](TC3.md)'s fix.

- **Showed.** Four hung early reads filled a limit of four. A retry, and a list's later pages, then missed the deadline. So did a read whose early reply had grown old, and had taken the only token.
- **Cause.** That fix took a step that had asked once to need no more.
- **Fix.** Under a deadline, a workflow's early reads take at most half of a limit that an unconfirmed earlier step shares. The same holds for a bucket that needs over a tenth of the deadline to refill, if `fresh_for` is shorter than the deadline.
- **Test.** The second of `EarlyReadsAtALimitTest`.
- **With the fix taken out.** Its test's `max_concurrency` row fails without the rule for places, and its `max_rate` row without that for tokens.
- **Cost.** Such reads start in their turn. To hold all of them would have made runbooks serial at roomy limits, and miss deadlines that they meet today.
- **Not covered.** The early reads of several workflows can still fill a limit together.
