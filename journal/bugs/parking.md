# One workflow's exception stopped its shard

Found as the common end of several bugs, by a review of their fixes.

- **Showed.** Whatever made one leader throw for a workflow made each next one throw too, through cancels and restarts.
- **Cause.** A leader that throws must give up its term, since half a move must never be committed. Nothing remembered why.
- **Fix.** A move names its workflow in the exception. The replica's `Suspects` remember the workflow and step, or the write, and its next leaders park it there: `ParkedRun` takes no step, keeps its keys, shows why in `retrying`, and ends at a cancel or its deadline. It shows a doubt, and sends its notices; one that throws is reported as lost. An evaluation, a load or a check of a submission that throws changes nothing, and so parks or refuses at once. So does a read's work outside a move, which logs nothing; a preparation is just dropped. After three workflows of one program have thrown at one step, all are parked there, or a stream of submissions would cost a term each. A store's failure is nobody's fault. The planner's half is in [planner.md](planner.md).
- **Test.** `ParkingTest` and `BugsTest`. The simulator throws at random points of moves, and always at one tool of one namespace. It requires that no node meets one bug twice, beside all its other rules. `ParkingTest` cannot be compiled without the fix, and was checked by mutation; `BugsTest` had asserted that the shard stops, and was replaced.
- **Cost.** One term for each replica. Nothing is logged, so a workflow that threw by chance stays parked on that node until it restarts or the shard moves. A notice that throws costs a second term. One that cannot be loaded sends no notice. Its deadline is read from its runbook's source, and a notice is then reported as lost. If it is a write that throws, the deadline holds unless that write's outcome is unknown: no workflow may fail then, and to take in its worker's report is the very move that throws. A cancel still ends it. One that ends there says only that its next step may have made writes, and cannot be resumed if such a write is not in the log.
- **What went wrong.** At first a write that threw before it was committed was begun again by every leader. The simulator then found a permit that leaked when a release threw half-way. In 52,000 seeds it found that a throw while a workflow gave up its calls left permits unsettled, or cost a second term. Seed 35530 later threw twice in a row there, and failed CI: that work is now repeated for as long as it makes headway. Nine seeds of 110,000 found that a deadline had ended a workflow whose write was parked and unsettled. Once it could, for a write that had taken no effect, seed 10029916 found that a restore left that write's doubt unlisted for a day. A first assertion on freed keys took a deposed leader's late claim for a violation.

## Later finds

After a restore, a parked workflow did not note which members a `send_rest` leaves asking; see [RS2](RS2.md).

The simulator also found that a parked write's open attempt did not count against its tool's `max_concurrency`, since no later leader of that node loaded the write. Its attempts now keep their places until their time-outs. `ParkingTest.aParkedWriteThatIsAtItsToolKeepsItsPlaceThereUntilItsTimeIsOver` failed before.

## With undo, locks and signals

Found by reading. A parked workflow took any cancel to silence `on_doubt`, so after a cancel with undo, an undo's doubt was shown and never told. That doubt also lacked its item's `index`.
Both stories in `ParkingTest` failed before. Three more, on a parked holder, a parked waiter and a signal, held as the code was. No real process showed it, since nothing is parked without another bug.
