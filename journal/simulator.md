# The simulator, and how we know that it can fail

## The problem

The leader and the desk passed 56 story tests, each a race that someone had thought of. We needed the ones that nobody
had. The first 2,000 seeds failed 68 times, for four different reasons. [Bugs found](bugs-found.md) lists all eleven.

## Choices

The first three were reasoned about, and only one side was built.

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| Raft | A log that may do whatever Raft may: stall, lose or late-commit a deposed leader's batch, and tell it late. | Real Ratis has its own threads and clock, so no seed would replay. It has its own stories. |
| The oracle's serial run | A script is a small tree, written out as a runbook for the system and evaluated in plain Java for the oracle. | Calling `Step.evaluate` would be shorter, but a bug in views or dependencies would then be on both sides. |
| "Is this output real?" | Each reply carries its request's number, so an output leads to the one request that got it, with its arguments and true times. | Comparing values cannot tell a right guess, or a stale reply, from the real thing. |
| The planner | The real one in about two seeds of three; a hostile one otherwise. | A dozen workflows teach the real one little, and it never asks for a read across a barrier. The leader must be safe whatever it is asked. |
| Faults | Each seed switches on its own subset, at its own rates. | With everything on, few writes get far enough to meet a second fault. Not measured. |

Chance alone left two races too rare for a 2,000-seed test: a worker sending a write that is already resolved (56 seeds in
40,000), and 30 doomed calls on 12 workers with a death among them (91). An unrelated fix made the first vanish from the
quick share. Now 15% of seeds insist on sleeping workers and forced resolves, and wide runbooks on crashing workers: 512 and 290.

## Cost

Heartbeats are implied instead of sent, an idle desk is woken late, and 40 neighbouring seeds share four runbooks so that CEL
compiles rarely. Without the guard a seed was about 980 events, and 300,000 took 79 s on 12 threads. The guard's reports,
in half the seeds, brought the mean to 2,200.

## A million seeds

Seeds 0 to 999,999 at f514d9c: 2,194,893,009 events in 451 s, on 40 threads that got about 10 cores of a busy machine
(73 minutes of CPU). Every race was reached, the rarest in 2,301 seeds.

**Six seeds failed**, each with one call too many open at a tool with `max_concurrency`. Their two causes were fixed later; see [leases](leases.md).
No seed broke a rule about steps, writes or answers, and all the others finished and gave everything back.

## Where the simulator itself was wrong

| Mistake | Change |
| --- | --- |
| A worker frozen after its last look at the clock can send past a tool's window. No design prevents it, so the oracle excused it, but only if that effect came second. Seed 45521 had it come first, before a hung earlier attempt. | Either order is excused, only for a tool that deduplicates and a send that is past its deadline. The cases are counted. |
| An intent first logged in the same batch as its write's success was called a release out of turn. | It now permits nothing, so dispatching it is the violation. |
| We misread seed 54897 from its last lines, and had the oracle excuse the case that we thought we saw. The seed still failed. | The excuse was in force during the million, and has been removed. The guard's messages showed the real cause. |
| To save events, an idle guard's timer stopped with news unsent. Workflows hung, and it looked like the guard's fault. | It runs on for half a second after any news. |

We expected the bugs in the commit rule for reads. Only one was near it, and that was in the worker. Six of the eight in the leader and the desk concerned writes.

## Planted bugs

There are 32: 21 for the simulator, 10 for the replication tests, and one for a story, since the simulator needs some
10,000 seeds to meet it. The simulator caught 15 of its 21 within 50 seeds. The slowest, a resumed step repeating its
writes, took 1,097. A run of 25 took 56 s on a busy 32-core machine.

- `follow-a-deposed-leader` was missed by the story that we first named for it. In that story the replica never leaves
  its suspect state, so the patched line is not reached. Only the unit test `TrustTest` catches it; no story on real groups is known to.
- `doubt-on-failover` was first caught for the wrong reason, as a hidden write. We rewrote it, so that it tests the check that it is for.
- Each named test first runs without a bug. That control hung once, and showed a deadlock in Ratis.

## Mutants

PIT's default mutators, over `core.shard` and `core.worker`, judged by the stories and 2,000 seeds.

| Run | Mutants | Killed | By a story | By the simulator | By time or memory | Survived or not covered |
| --- | --- | --- | --- | --- | --- | --- |
| First | 1,163 | 952 (82%) | 815 | 125 | 12 | 211 |
| With 27 more stories, and the guard's hooks | 1,223 | 1,079 (88%) | 974 | 90 | 15 | 144 |

PIT credits the quickest test that fails, so the simulator's column holds what no story caught. A kill there can also be a race
that is no longer reached. The runs took 9 and 19 minutes on 10 threads of a busy machine.

The first run's survivors showed behaviour that no test held, though it breaks no promise of the oracle's: that cancels
are sent at all, and only after the commit; what the gate is told about a guess; refusals of a wrong approval or resolve; lost
notices; a redefined tool; splitting a large batch; a 409 on a first attempt. We added 27 stories for those.

One survivor of the second run touched safety: a resend's deadline was not held to what is left of its window. That and five
more (sure reads, a takeover's counts, adopting a redefined tool's read, a client that hangs up, how long results are kept) got tests, and
PIT was not run again. Most of the rest are `<` against `<=` on times and sizes, jitter, timers cleared twice, invariants that never
fire, and the figures in a timeline. Still untested and real: the 192 MiB cap on a history, the choice of a warmed worker, and dropping a key's silent waiters.
