# The journal

Each design decision has one file: the problem, the options that were tried with their numbers, and what failed. A file
describes the code as it then was, so [the manual](../docs/README.md) is right where they differ, and [names](names.md)
gives today's names for old classes.

To see why Forkline has its shape, read [facts in the log](facts-in-the-log.md), [cancelling](cancelling.md),
[write fencing](write-fencing.md), [one price](one-price.md) and [safe recovery](safe-recovery.md) first.

[bugs/](bugs) has a short file for each bug, [edge-cases/](edge-cases/README.md) the rules for rare cases that the manual
leaves out, and [set-aside/](set-aside/README.md) work that is not in the product.

## Design decisions

### What to guess

- [What to guess, and where to learn it](predictor.md)
- [Guesses from pieces of names, and from the latest reply](pieces-of-names.md)
- [One guess or several](width.md)
- [When a fork starts](start-timing.md)
- [What a miss cancels](cancelling.md)
- [The leader dispatches every call](who-chains-a-fork.md)
- [What a wasted call costs](prices.md)
- [One calibration and one price](one-price.md)
- [Cheaper waste at idle tools](idle-tools.md)
- [The slower cold start](cold-start.md)
- [Starting sooner, without the harm](sooner-start.md)
- [Scouts](scouts.md)
- [Hints](hints.md)
- [Reads by GET start early on evidence](early-gets.md)
- [Hedging slow reads](hedging.md)
- [Hedging where it is seen to pay](learned-hedges.md)
- [What `explain` advises](advice.md)
- [What counts as time saved](time-saved.md)
- [Saying what refuted a call](refuted-by.md)

### Protecting tools

- [Throttling guesses](throttle.md)
- [Sharing a tool's limit](leases.md)
- [Finding a limit that nobody declared](finding-limits.md)
- [Guessing only into room that a server has shown](server-windows.md)
- [Why guesses return slowly, and what it would cost to hurry them](proving-room-sooner.md)
- [A tool that has fewer slots than it declares](overstated-limits.md)
- [Early reads are extra calls](extra-calls.md)
- [No queue after 429s](no-invented-queue.md)
- [Asking about copies before a read fails](asking-about-copies.md)
- [When a write that has met a guess may leave](writes-and-later-calls.md)
- [A server that its retries keep down](retry-storm.md)
- [Severe incidents first](priority.md)
- [One budget for a read's retries](read-budget.md)
- [One logged table of pauses](pauses.md)
- [A step's own time-out](step-limits.md)

### Storms of alerts

- [Telling one firing of an alert from the next](alerts.md)
- [How workflows share a read](sharing-design.md)
- [Preparing a workflow before it is submitted](preparations.md)
- [`prepare: all` and `share_for: fresh`](prepare-all.md)
- [A query that is a job](jobs.md)

### Writes

- [Fence a write with the worker's clock, not with terms](write-fencing.md)
- [A write is a list of attempts](write-attempts.md)
- [One turn for writes, and one lifecycle](one-write-turn.md)
- [A shared key is a lock, and its holder sends the write](shared-keys.md)
- [A shared key's window has two bounds](two-bounds-of-a-window.md)
- [Keys that release 0.1 spelt otherwise](older-keys.md)
- [When a hold takes effect, and whose it is](holds.md)
- [Doubts that settle themselves](settle.md)
- [Checking an output that stands for a lost reply](resolved-outputs.md)
- [Writes side by side](writes-side-by-side.md)
- [Undo](undo.md)
- [A runbook's lock](locks.md)
- [Signals, and a notice at every end](signals.md)

### Runbooks and tools

- [Evaluating expressions](expressions.md)
- [Two dialects of expressions](dialects.md)
- [Comparisons that take a number for text](numbers-and-text.md)
- [Blocks: `include` and `repeat`](blocks.md)
- [Labels and versions](labels.md)
- [Which tool a running workflow calls](runbooks-and-their-tools.md)
- [Reading a tool's reply](reading-replies.md)
- [A tool's definition says what a null, a status and a page mean](replies-by-definition.md)
- [Knowing which values are masked](masks.md)

### Workers and pools

- [Connections to tools](tool-connections.md)
- [A bound on dialling](dialling.md)
- [Reaching a tool: names, tokens, MCP streams and allowed hosts](reaching-tools.md)
- [Filling a few workers first](filling-workers.md)
- [Three regions](near-workers.md)
- [Workers times coordinators](subsets-of-workers.md)
- [The size of a worker](worker-size.md)
- [What a worker holds](memory-of-workers.md)
- [What a worker is trusted with](worker-trust.md)
- [Pools](pools.md)
- [Staging a pool's calls](staging.md)
- [Who looks after a command when its worker dies](command-keeper.md)

### Replication and recovery

- [The log holds facts, and the leader holds its tongue](facts-in-the-log.md)
- [A for_each logs each item once](items-in-the-log.md)
- [What carries Ratis's messages](replication-transport.md)
- [Recovering from an older disk](safe-recovery.md)
- [One dead, and one restarting](farewells.md)
- [Proof that a disk is not old](marks.md)
- [Catching up within the disk](catching-up.md)
- [Replacing a replica, and electing on slow disks](replacing-a-replica.md)
- [A lost majority waits for consent](lost-majority.md)
- [Finding the dead, and taking back the living](failover.md)
- [Four syncs for a change of leader](syncs-of-an-election.md)
- [Coming back from a power cut](quick-return.md)
- [Why a coordinator went deaf, and what keeps a node from it](deaf-nodes.md)
- [Slow starts and old leads](slow-starts.md)
- [Timers across clocks](clocks.md)
- [A catalog on every node, and on no step's path](metadata.md)
- [Surviving the loss of a region](regions.md)
- [How much a far follower can take](far-followers.md)
- [Shards that grow](growth.md)

### Storage, formats and backups

- [Storing a shard](storage.md)
- [History files](history-files.md)
- [Large values stay in the store](large-values.md)
- [Records by position](positional-codec.md)
- [Changing the format of a running cluster](cluster-format.md)
- [The third format](third-format.md)
- [The fourth format, and the end of the old gates](fourth-format.md)
- [Older releases at the edge](older-releases.md)
- [After a restore, what the old cluster may have written is in doubt](restore.md)
- [Backups to a bucket](backups-to-a-bucket.md)

### Overload and tenants

- [What to refuse, past capacity](admission.md)
- [One admission controller](one-controller.md)
- [Refusing later](leeway.md)
- [Sharing a leader's time](timeshare.md)
- [Bounding the bytes on a call's way](rooms.md)
- [One plan of memory](one-plan-of-memory.md)
- [What a coordinator holds for others](memory-of-coordinators.md)
- [Pacing bulk work](bulk-pace.md)
- [Leadership follows health](health.md)
- [Leaders by load](leaders-by-load.md)
- [Shards that were passed on and on](passing-shards-on.md)
- [An idle tenant costs nothing](idle-tenants.md)
- [Storms of links](link-storms.md)

### The cost of a step

- [When to cut a batch](batching.md)
- [What a round costs](rounds.md)
- [How many shards a new cluster has](default-shards.md)
- [Requests, gossip, the guard's mail, ids and expiry](small-costs.md)
- [Threads that wake for batches](ticks.md)
- [A planner of arrays and integers, and the leader's own CPU](compiled-planner.md)
- [A leaner worker](lean-worker.md)
- [Opaque outputs](opaque-outputs.md)
- [Garbage, and the collectors' flags](garbage.md)
- [What a light load costs](light-load.md)
- [Applying an entry](set-aside/applying.md)

### Interfaces

- [The API and the catalog](api.md)
- [Answers whose bodies never came](stalled-answers.md)
- [The console: exact values, a live page, and a million rows](console.md)
- [An ahead-of-time cache for nodes](ahead-of-time-cache.md)
- [How soon a command starts](command-start.md)
- [Deploying on Kubernetes](kubernetes.md)
- [Sign-in, grants and the audit of acts](sign-in-and-audit.md)
- [Definitions from git](definitions-from-git.md)
- [Approvals that reach the right person](approvals.md)

### The code, its checks and its manual

- [One name, one meaning](names.md)
- [The layers of a shard's leader](shard-layers.md)
- [The packages of `runbook`](packages-of-runbook.md)
- [What we assume of our libraries](libraries.md)
- [The controllers' rules and constants](tuning.md)
- [Switches that are off by default](switches.md)
- [The simulator, and how we know that it can fail](simulator.md)
- [Fault runs on real processes](fault-runs.md)
- [The promises checker in the repository](promises-checker.md)
- [CI in one build and a few queues](ci.md)
- [A benchmark rig that does not limit what it measures](benchmark-rig.md)
- [A rig for many machines](scale-rig.md)
- [The climb to ten times the peak](climb.md)
- [Workloads like the runbooks that people write](realistic-workloads.md)
- [Workloads whose reads can be shared](shareable-workloads.md)
- [Rewriting the manual for 0.4](manual.md)

## Records

### Measurements

- [The baseline](baseline.md)
- [Figures of earlier builds](earlier-figures.md)
- [The waits of release 0.3, run by run](final-waits.md)
- [The figures of release 0.4, run by run](figures-0.4.md)
- [The waits that are still missed](missed-waits.md)
- [Guessing on real Prometheus replies](real-replies.md)
- [What shared reads gain](shared-reads.md)
- [What a step costs](overhead.md)
- [What the redesigns have gained together](cost-so-far.md)
- [What the fixes cost](cost-of-the-fixes.md)
- [What the merge and the new mechanisms cost](cost-of-the-merge.md)
- [Whether the speed work made anything worse](side-effects-of-speed.md)
- [What one shard carries](one-shard.md)
- [The bottlenecks on separate machines](scale.md)
- [The peak from cold, and ten times it](cold-peak.md)
- [The third release on separate machines](separate-machines.md)
- [Where the time goes](where-the-time-goes.md)

### Testing

- [The final check of 0.4, and its rehearsal](final-check-0.4.md)
- [What is open in 0.4](open-in-0.4.md)
- [Testing release 0.4](testing-0.4.md)
- [A newcomer's trial of 0.4](newcomer-0.4.md)
- [The checks that 0.4 changed](changed-checks-0.4.md)
- [Bugs that testing found](bugs-found.md)
- [Every fix, by release](fixes-by-release.md)
- [The testers' cases, run as a whole](final-cases.md)
- [The same cases on 0.4](outside-cases-0.4.md)
- [The last fault runs before 0.3.0](final-fault-runs.md)
- [Testing the fixes of the known wrong answers](testing-the-third-release.md)
- [Testing the fixes that followed 76b0e516](testing-the-fixes.md)
- [The testers' leads about disks, growth and restores](leads-of-disks.md)
- [The testers' leads about reads, the API and the command line](leads-of-reads.md)
- [The testers' leads on workers and pools](leads-of-workers.md)
- [The testers' leads about writes, alerts and resolves](leads-of-writes.md)
- [Review of the tests that the fixes changed](changed-tests.md)
- [Second reading of the changed tests](second-reading.md)
- [Second reading of the changes that came with format 5](format-5-reading.md)
- [A second reading of the checks that changed after 8abbe8c3](stricter-checks-reading.md)
- [Where the documents gave less than a promise](weaker-rows.md)
