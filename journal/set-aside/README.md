# What stays out of the work that was set aside

Features and speed work followed 76b0e516, and CI refused them. **59afbeb3** is what was left of that work, as one commit, and **60528240** put the tree of 76b0e516 back, so that release 0.3 had only fixes.
Release 0.4 reverts 60528240. The entries of what came back are in [the journal](../README.md). Where they say "release 0.3", "format 4" or "six shards", they mean 59afbeb3: what it stored or sent is now format 6.

These parts stay out, and their code is in 59afbeb3. Figures are that work's own, and were not repeated.

| Part | What it gained | Why it stays out | Entry |
| --- | --- | --- | --- |
| The worker's own HTTP: `RequestText`, `CommonReply`, `RareTimers` | About 13 µs of a step's 510, by a comparison that flatters it | 0.3 rewrote the same code, and it would undo [CA1](../bugs/CA1.md). `RequestText` was later [written anew](../lean-worker.md#the-third-pass). | [lean-worker](../lean-worker.md#the-second-pass) |
| `ToolCall.noCache` and `aheadOfBarrier` | Scouts passed caches. | CA1 and [KN4](../bugs/KN4.md) do that for every early read, and a pool's older worker cannot read the two. | [scout-through-nginx](../bugs/scout-through-nginx.md) |
| Cheaper seals | Not timed alone | By reading, a call would get another seal, so in an upgrade a new leader would disown an old one's open calls. | [one-shard](../one-shard.md) |
| Heartbeats that groups share | Up to 0.2 of a core when idle | They name a group without its generation, so by reading one that was founded anew could pass for the old one. | [rounds](../rounds.md) |
| `ApplierSignal`, earlier snapshots | With `EntryCache` and entries as slices, which [were tried again](../opaque-outputs.md#garbage), tens of µs a step, and a shorter replay | They reach into Ratis's private fields, beside the fixes to recovery. Each may come back if it gains by itself. | [applying](applying.md), [quick-return](../quick-return.md) |
| A class that shadows Ratis's checksum | Not timed alone | It depends on the order of the class path. | [quick-return](../quick-return.md) |
| Six shards by default | A quarter of the CPU | Waits are 1% to 3% longer, and one shard carries only 600 workflows a second. The default stays 24. | [rounds](../rounds.md) |
| The rewritten manual | Fewer words | It dropped 24 pages that 0.3 has corrected. | [manual](manual.md) |
| A quicker `bin/lint`, tests and command start | A third of lint's CPU; 35 ms a command | No feature needs them, and the scripts have changed since. | [ci](../ci.md), [command-start](../command-start.md) |

## What was decided in bringing the rest back

| Question | Ruling |
| --- | --- |
| 0.3 takes any body with a cancel, and 59afbeb3 only `undo`. | The API notes what else the body holds, and the leader refuses that only if the runbook has an `undo`. A look from the API first would have cost an emergency stop one more round. |
| A pool's link stayed in format 4, so its worker could never say that a reply shows no cache. | The worker reports in its gateway's format, and the gateway strips what its cluster cannot read. Orders stay in format 4. |
| A deferred firing can resolve before its workflow starts. | With `on_resolved`, the resolved notice starts that workflow first, and then signals it. To store the notice too would need a second delivery in each `Firing`. |
| Both sides had mended leases that lapse together. | The rule that weighs the peers' room is kept, with the 2 s that 0.3 waits for news in place of 1 s. |
| Both sides had written a scene of pools for the checker. | Both are kept, since only one deals faults to a pool's own worker. |
