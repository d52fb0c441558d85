# F62. Guesses put writes in doubt at a server that drops calls

Found by `forkline lab sweep --runs 500 --seed 70001`, after the fix of [X4](X4.md). **A part is open.**

- **Showed.** 439 writes were in doubt with guesses, and 253 in `parallel`. Servers that answer 503 had 188 against 183, and those that drop calls 251 against 70. One seed had 155 against 7.
- **Cause.** Writes that had waited for guesses for seconds all left at once, and filled the server themselves.
- **Fix.** They leave at the pace at which they came.
- **Test.** `CrowdedServerTest.writesThatHaveWaitedForLongLeaveAtThePaceAtWhichTheyCame`, which fails without the fix.
- **Case.** Eight hard seeds (70375, 70388, 70481, 70159, 70337, 70079, 70078 and 60395), each with two, three and four coordinators, had 909 doubts before and 416 after. `parallel` has 243. db653faf has 479, against its 228.
- **Cost.** The last of such a backlog leaves as much later as it came. The share of the wait that guesses save stayed at 0.21.
- **What went wrong.** The first try let the head of the queue go at every look, which is every 5 ms, and changed nothing.
- **Open.** A dropped call shows only once it is overdue, so guesses go on filling such a server until then. That is a reading, and was not traced. `SmallServerTest.guessesPutNoWriteInDoubtAtAServerThatDropsCalls` is expected to fail.
