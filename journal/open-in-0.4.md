# What is open in 0.4

[The known issues](../docs/known-issues.md) and [the testers' leads](testing-0.4.md) are not repeated here, but for those with a fix left to try.

## Wrong answers

| What | Next |
| --- | --- |
| A tool that [heeds the buster only sometimes](bugs/heeded-buster.md) answers another question. A silent cache that [saves almost no time](bugs/LB3.md) is trusted. | Both are narrowed, and have marked tests. Only giving up early GETs would end them. |
| During an upgrade from 0.3, other shards' guesses that follow each other [are not seen](asking-about-copies.md#what-cannot-be-asked). | It cannot be told from a true rejection. It has a marked test. |
| A read that waits at its worker can pass `max_rate`, and an order on a pool's line can leave within a `Retry-After`. A new leader can call within one, where a copy may have caused it. | The first two are stated limits, for [these reasons](bugs/three-rare-seeds.md#why-the-first-two-stay-as-limits). |

## Stalls

- On equal disks of 2.2 s a sync, shards [still change leaders](syncs-of-an-election.md#hand-overs), for up to 12.5 s, in four runs of six. A failover beside spinning processes takes up to [5.1 s](figures-0.4.md#failover) with no CPU reserved. `copy-restarts` and a long runbook's first use on starved cores stay.
- A region that is lost while a shard has four or six members [can stop that shard](bugs/even-members.md) until it returns.
- After a restart of all coordinators the wait takes 90 s to recover, and under overload accepted work takes 2.3 times as long. [Both](climb.md#faults-at-the-peak-on-13-machines) are untouched. [Guessing after an outage](bugs/no-guesses-after-an-outage.md) is mended only in a unit test.

## Goals for the wait

[The benchmarks](../docs/benchmarks.md#the-operators-wait) have each row, and [the figures](figures-0.4.md) every run.

- Slower than 0.3: [quiet `incident`](bugs/stray-failures-at-a-quiet-server.md), which has no marked test yet; `parallel` mode; warm `storm`; and `overflow`.
- Missed: quiet `triage`, `remedy` and `incident`; the advised runbooks; chains while the load doubles; the draft model's median; cold `outage`'s median; warm `storm`'s p99.
- Scouts and a rise in load both wait for a server that takes writes to [prove its room](proving-room-sooner.md). Each cure so far raised the doubts.
- The p99 after 429s is 37 to 65% longer than 0.3's, and [no back-off wins that back for free](no-invented-queue.md#a-second-look-at-the-end-of-04). The draft model's example has not run on a cluster.

## Not built

- A pace for backlogs.
- Schedules and hooks, which are dropped, and [parts of sign-in](sign-in-and-audit.md#left-out).
- For cost: flat state, [the small trims](small-costs.md) of leaders, ids and expiry, and [the rest of opaque outputs](opaque-outputs.md#what-was-not-built). A step costs [0.8 of 0.3's](cost-of-the-merge.md#after-the-redesigns).

## Checks that are due

- No tester has tried Kubernetes, the bound on dialling, the console's new pages, or the testers' own fixes.
- [Several checks are weaker](changed-checks-0.4.md). The checker's V89 [cannot see every early read](final-check-0.4.md#failed-rules-traced), and excuses most retries.
- `ContractTest` timed out again on overloaded cores, untraced.
- These have no figure by themselves: 12 shards, `Prefer: wait`, the guard's sums, the trim of gossip, the workers' strain, and two cuts of garbage.
- Most new unit tests were not seen to fail without their change, `MemoryPlanTest` among them. [The trial of memory](one-plan-of-memory.md#a-second-trial) left the budgets of pools and peers empty.
- Six seeds about copies were traced, but not replayed with their fixes.
- [The outside cases](outside-cases-0.4.md) ran whole on `7b6b7031`, and not since. `stalls/failover-on-full-cores` with 24 shards needs a quiet machine.
- Not run on this code: a million seeds, regions at the peak on quiet machines, backups at the peak, capacity from 3 to 24 coordinators, and `bin/test` on 2 cores. Of 2,000 starts of a cluster, 24 ran.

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
| `538322fe`, beside other work | 35 min | Lint, an outdated hint in `DocumentsTest`, and a race that 2,000 seeds had reached only by luck |
| `4f5a945e`, alone | 25.4 min | Two of 6,839: `PipelineTest` left an empty folder, which `--prune` now refuses, and the checker's saved record had no case for V241. |
| `4ede5dca`, alone | 25.5 min | Nothing. The 15 outside cases of `early`, `reports` and `firstmonth` then held on it, and `forkline demo` passed. |
