# F416. A write could wait for good after its coordinator had stalled

Found by `forkline faults`. A tester of the clients had met it once, and could not repeat it. It came with the second fix of [F62](F62.md).

- **Showed.** On a busy machine, three writes on a coordinator that had just restarted stayed `running` for 200 s, until the run ended. A second run left one such write. In a run of `ContractTest`, two writes never left, and nothing was guessed at their server for three minutes.
- **Cause.** Writes that have waited for over half a second leave at the pace at which they came, by a clock of their own. That clock was set only when the first in the queue was seen to be blocked. If the node stalled past the write's short wait for a view, it never was, so the write waited for a clock that stood at zero, or at the last such wait. A waiting write also stops all guesses at its server.
- **Fix.** The clock starts when a write enters an empty queue.
- **Test.** `WaitingWritesTest`, whose two cases failed before.
- **Case.** The second run, 480 s of restarts at 50 workflows a second, passed with the fix, 1 run of 1. With short pauses of a coordinator, a tester had 88 of 360 writes never leave before the fix, and none in two runs after.
- **Cost.** None.
- **Wrong guesses.** We first put `ContractTest`'s failure down to starved cores, and the fault run's to a hold that was not released.
