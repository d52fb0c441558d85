# A restarted coordinator's first leaders stood still for 6 s

It cost time, and no right answer.

- **Found by.** `ShortRunTest`'s `NO_STALL`, in one of four CI runs, at a load average near 200. A submission took 6.7 s after a kill of `c0`.
- **Trace.** `c2` had restarted 20 s before, and had led nothing, since it called itself short of CPU. It won six shards within 0.7 s of the kill. Only those shards were slow. As a follower, it answered in 0.1 s throughout.
- **Cause.** A node's first leaders load and link 1,350 classes, one after another, which takes 0.7 s of a core. A thread there waited 0.4 s for a core. The node had called itself ready, so the next one could stop.
- **Fix.** As it starts, a coordinator leads four made-up workflows in memory (`LeadRehearsal`), on the leader that `forkline test` uses. It is neither fit nor ready before that has ended. About 420 classes are left for the first lead, mostly those of the store and of Ratis.
- **Test.** `PreloaderTest`. We also restarted one coordinator, and killed another as soon as it was ready. That ran at 20 workflows a second, on six cores with 30 spinning processes and the quick compiler only.

| Three rounds each | Slowest submission after the kill, s | From the start until ready, s |
| --- | --- | --- |
| Before | 6.9, 4.2, 6.3 | 41, 32, 36 |
| With the rehearsal | 1.7, 2.3, 2.0 | 36, 37, 46 |

- **Cost.** A start takes 1.8 s of a core more. All but 0.15 s of that used to come with the first runbook and the first lead.
- **Wrong guesses.** We took the node for silent, because it logged nothing for 3.3 s, and suspected a lock that a virtual thread was next in line for. [An earlier look](../slow-starts.md) had seen the class loading, and thought it harmless.
