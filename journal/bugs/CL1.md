# CL1: reads that were lost with a link kept their places

- **Found by.** The tester of clients and connectors, a model.
- **Showed.** After a gateway's crash or a cut of 3 s, an idle tool with `max_concurrency: 3` got no call for its whole time-out of two minutes.
- **Cause.** Orders and reports go with a link. The leader went on counting those reads, and never asked their worker when it was back.
- **Fix.** It asks then, by naming each twice in a `Renew`. The worker reports each that is not open as dropped, and never makes it afterwards.
- **Passed over.** A new message needs a new format. I first asked through `Forget`, but a lost read is still wanted, and that would have cancelled it.
- **Test.** `PoolsTest.aWorkerThatIsBackIsAskedAboutTheReadsThatItsLinkMayHaveLost` and `WorkerStateTest.aReadThatItsLeaderAsksAboutIsDisownedAndNeverMade`.
- **Cost.** A worker of the last release takes the question for a renewal. It repeats a result that it has, is silent about a lost order, and drops the result of a read that is still open 10 s later, which is then made again.
