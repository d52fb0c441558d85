# F62. Guesses put writes in doubt at a server that drops calls

Found by `forkline lab sweep --runs 500 --seed 70001`, after the fix of [X4](X4.md).

- **Showed.** 439 writes were in doubt with guesses, and 253 in `parallel`. Servers that answer 503 had 188 against 183, and those that drop calls 251 against 70. One seed had 155 against 7.
- **Cause.** Writes that had waited for guesses for seconds all left at once, and filled the server themselves.
- **Fix.** They leave at the pace at which they came.
- **Test.** `CrowdedServerTest.writesThatHaveWaitedForLongLeaveAtThePaceAtWhichTheyCame`, which fails without the fix.
- **Case.** Eight hard seeds (70375, 70388, 70481, 70159, 70337, 70079, 70078 and 60395), each with two, three and four coordinators, had 909 doubts before and 416 after. `parallel` has 243. db653faf has 479, against its 228.
- **Cost.** The last of such a backlog leaves as much later as it came. The share of the wait that guesses save stayed at 0.21.
- **What went wrong.** The first try let the head of the queue go at every look, which is every 5 ms, and changed nothing.
- **Second cause.** A trace showed that the wait for dropped calls reads as a queue, so the window sat a tenth above the load at which calls were dropped. And long gaps between waiting writes were cut to half a second, so a sparse backlog still left several times faster than it came.
- **Second fix.** After an overdue call has failed, a bend counts as a brim. No gap is cut. `DroppedCallsTest` and `CrowdedServerTest.alsoIfTheyCameSecondsApart` fail without them.
- **Result.** Of seeds 90001 to 90700, which nothing was tuned on, 265 have a server that drops calls or answers 503. They had 469 doubts before and 457 after, against 407 in `parallel`. All of that gain is at servers that drop calls. The saved share of the wait fell from 0.236 to 0.234.
- **Tried, and undone.** Holding writes for guesses at such a server too: 213 doubts against 58 on 145 seeds, since the backlog then does the harm. Holding writes at any full server that has lately had guesses: about as few doubts as `parallel` on eleven hard seeds, but one's mean wait doubled.
- **What was left.** Most of what is left is in bursts of confirmed calls. No call has timed out yet, dropped calls swell every count of the load, and guesses bring more workflows to their write inside the burst. A steady load still meets a few: `SmallServerTest.guessesPutNoWriteInDoubtAtAServerThatDropsCalls` has 2 doubts where it had 6, against none, and is expected to fail.
- **In the end.** It is a stated limit of promise 5. Until a call is lost, a full server and a roomy one give the same replies. The test then declared the limit, and passed. [KN6](KN6.md) undid both.
