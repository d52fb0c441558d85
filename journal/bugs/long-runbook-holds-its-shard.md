# A very long runbook holds up its shard at its first use

Found by running the case `core/computed-step-stalls` beside seven others on eight cores.

- **Shows.** A runbook of 1,500 steps, each of which reads `steps[input.from]`, is submitted just after it is defined. On those starved cores its shard did not answer for 5 s, so submissions to that shard got 503, in 3 runs of 4. Nothing is lost, and the shard then serves.
- **Cause.** By a profile of the leader's thread, about half is the compilation of the runbook, which the `Preloader` had not finished yet. A quarter was `MarkedValues`, which [SE3](SE3.md) added: it asks about each of the 1.1 million pairs of steps, and built streams for each even if the tool marks nothing.
- **Fix, of that quarter.** `NeverGuess.allows` answers at once for such a tool. It changes no answer, so it has no test of its own.
- **Fix, of the half.** A leader has a long runbook compiled on another thread, and meanwhile turns only its submissions away, which are tried again (`LargeDefinitions.Account.isCompiling`, `LargeDefinitionsTest`).
  On overloaded cores, with 1,500 different expressions, the slowest other submission fell from 23 to 75 s to 2 to 10 s, in three trials each. Its own first submission still took 30 s or more there.
- **Left.** The leader still builds the planner's tables for every pair of steps, and compiles a runbook that it meets only as it loads a workflow.
