# CL1: reads that were lost with a link kept their places

- **Found by.** The tester of clients and connectors, a model.
- **Showed.** After a gateway's crash or a cut of 3 s, an idle tool with `max_concurrency: 3` got no call for its whole time-out of two minutes.
- **Cause.** Orders and reports go with a link. The leader went on counting those reads, and never asked their worker when it was back.
- **Fix.** It asks then, by naming each twice in a `Renew`. The worker reports each that is not open as dropped, and never makes it afterwards.
- **Passed over.** A new message needs a new format. I first asked through `Forget`, but a lost read is still wanted, and that would have cancelled it.
- **Test.** `PoolsTest.aWorkerThatIsBackIsAskedAboutTheReadsThatItsLinkMayHaveLost` and `WorkerStateTest.aReadThatItsLeaderAsksAboutIsDisownedAndNeverMade`.
- **Older workers.** One of the last release takes the question for a renewal, and is silent about a lost order. So a read that is still unexplained after a second is ordered again, with a deadline that has passed, which any release answers with "not sent" unless it has the read. The test is `anOlderWorkerIsAskedByAnOrderThatItCanNoLongerCarryOut`.
- **Cost.** A lost read that is still open has its order sent once more. An older worker also drops its result 10 s later, so it is made again.
