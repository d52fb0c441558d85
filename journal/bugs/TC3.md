# TC3. A later step's early reads held up the page

Found by the tester of the core.

- **Showed.** Forty early reads queued at a tool with `max_rate: 2`. An earlier step then queued behind them, and its page left after 22 s, or missed the deadline. `serial` paged in 4 s.
- **Cause.** A sure early read is a confirmed call, and one workflow's confirmed calls went in the order of their arrival.
- **Fix.** They now go by step. An open call cannot be passed, so under a `deadline` a sure read also waits until each earlier step that shares its limit has asked for its own calls.
- **Tests.** `StepOrderTest` and `EarlyReadsAtALimitTest`, which failed before.
- **Cost.** Under a deadline such a read starts later, even where the limit has room for both.
