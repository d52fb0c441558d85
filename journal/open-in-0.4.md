# What is open in 0.4

[The known issues](../docs/known-issues.md) and [the testers' leads](testing-0.4.md) are not repeated here, but for those with a fix left to try.

## Wrong answers

| What | Next |
| --- | --- |
| A tool that [heeds the buster only sometimes](bugs/heeded-buster.md) answers another question. A silent cache that [saves almost no time](bugs/LB3.md) is trusted. | Both are narrowed. We know no further fix. |
| During an upgrade from 0.3, other shards' guesses that follow each other [are not seen](asking-about-copies.md#what-cannot-be-asked). | It cannot be told from a true rejection. It has a marked test. |
| A read that waits at its worker can pass `max_rate`, and an order on a pool's line can leave within a `Retry-After`. A new leader can call within one, where a copy may have caused it. | The first two are stated limits, for [these reasons](bugs/three-rare-seeds.md#why-the-first-two-stay-as-limits). |
| An empty 204 under `text/html` puts a write in doubt, as the rule for empty pages asks. | Flask and PHP send it by default. Exempting a 204 needs a change of that rule. |

## Stalls

- On equal disks of 2.2 s a sync, shards [still change leaders](syncs-of-an-election.md#hand-overs), for up to 12.5 s, in four runs of six. A failover beside spinning processes takes up to 11.6 s with no CPU reserved. `copy-restarts` and a long runbook's first use on starved cores stay.
- A region that is lost while a shard has four or six members [can stop that shard](bugs/even-members.md) until it returns.
- After a tool's outage of 20 s, guessing stayed off for as long as it was watched. After a restart of all coordinators the wait took 90 s to recover. [Both](where-the-time-goes.md#what-to-do-next-in-order) are untouched.
- One `IllegalStateException: available = -1 < 0` showed at 256 MiB. Its log was not kept.

## Goals for the wait

[The benchmarks](../docs/benchmarks.md#on-call-runbooks) have each row. Most ran once, and many on busy cores, which voids them. They need a quiet run.

- Seem met: [real runbooks by GET](early-gets.md), at 2.8 times serial, before the evidence was made stricter. Prepared `triage`, steady chains, and the draft model at a low rate.
- Missed: GETs within 3% of POSTs; quiet `triage`, `remedy` and `incident`; the advised median; chains while the load doubles; the draft model at 3 a second; warm `storm`'s p99.
- Scouts and a rise in load both wait for a server that takes writes to [prove its room](proving-room-sooner.md). Each cure so far raised the doubts.
- Not begun: p99 after 429s. The draft model's example has not run on a cluster.

## Not built

- A pace for backlogs.
- [Parts of sign-in](sign-in-and-audit.md#left-out); definitions from git, approvers, schedules and hooks.
- Every redesign for cost. [The table](where-the-time-goes.md) ranks them.
- The split of `runbook` into packages. 51 of its classes form one cycle, since `Runbook` and `Tool` call their readers, and steps evaluate themselves. Most lint classes and those of keys lie outside it. `resolve`'s reasoning has not moved.
- [What reads older formats](older-releases.md) is not yet gathered in one place.

## Checks that are due

- No tester has tried the four syncs of an election, the metadata's leases without a sync, regions, the rebuild, Kubernetes, the plan of memory, the bound on dialling, or the fixes of KB6, KB7, KD1 to KD4, LA1 to LA3, LB1, LB2 and LB4.
- [Several checks are weaker](changed-checks-0.4.md). The worst: the simulator's cache never answers a plain call, so no seed can show KN4's stale read, and `CachingProxyTest` can pass with no early GET.
- Most new unit tests were not seen to fail without their change, `MemoryPlanTest` among them. The run that ended a node of 256 MiB with all its budgets full has not been repeated, nor has that of large `end` outputs.
- Six seeds about copies were traced, but not replayed with their fixes.
- Not run on this code: most outside cases, the whole checker, a long fault run with partitions, clocks and disks, power loss on separate machines, regions at the peak, and `bin/test` on 2 cores. Of 2,000 starts of a cluster, 24 ran.
- Format 6 has no fixture yet.

## Whole runs of CI

| Commit | Took | Failed |
| --- | --- | --- |
| `eefa9a5e`, beside other work | 32 min | Lint, shellcheck, two seeds (18575 and 25377, both bugs), a planted patch, `ContractTest` and `FiguresTest`. All are mended, `ContractTest` by a change of the test. |
| `49e82299`, beside other work | 26 min | The upgrade from `76b0e516`: [a 500, now mended, and a stall of 9 s](bugs/status-of-a-starting-node.md). That upgrade now needs a stop of all nodes, so its test is gone. |
| `2b6af956`, alone | 24 min | Nothing |
| `5d216d7d`, beside other work | Stopped after 36 min, with 40% of its checks done | Lint; `HelmChartTest`, which asked too soon; five seeds, of which three were [two](bugs/unjudged-for-ever.md) [bugs](bugs/key-dated-after-force.md) |
| `ad7c8663`, `3550519d` | Each stopped within 4 min | A planted bug was known not to compile. |
| `b3ecb9ae`, nearly alone | Stopped after 20 min, with 40% done | Three seeds, which were [two](bugs/permit-of-a-probe.md) [bugs](bugs/staged-read-behind-a-later-one.md) |
| `09fd458f`, alone | 25.5 min | One of 6,564: [a story's port was taken](bugs/port-of-a-late-tool.md). After that mend, `ContractTest` passed three times, and lint once. No whole run followed. |

## The outside cases on `2b6af956`

97 of them ran once, ten at a time, and 94 held, among them all 15 of `early`, `reports` and `firstmonth`. `forkline demo` ran beside them, with no mismatch.

| Case | Why it did not hold |
| --- | --- |
| `clients/silenced-alert-runs-again`, `known/founder-captures-workers` | They [cannot hold](final-cases.md), and did not on 0.3. |
| `calls/cancel-deletes-the-collection` | Its job must start on a guess, which [now needs `uncached`](bugs/VW1.md). A copy with that one field held. Nobody else has checked the copy. |
