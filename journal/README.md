# The journal

Each file records one design decision: the problem, the options tried with their numbers, and what failed. A file tells
of the code as it then was, so [the manual](../README.md#documentation) wins where they differ, and [names](names.md) gives
today's names for old classes. [bugs/](bugs) has a short file for each bug, and [set-aside/](set-aside/README.md) lists work that is not in the product.

To see why Forkline has its shape, read [facts-in-the-log](facts-in-the-log.md), [cancelling](cancelling.md),
[write-fencing](write-fencing.md), [one-price](one-price.md) and [safe-recovery](safe-recovery.md) first.

| Topic | Files |
| --- | --- |
| What to guess | [predictor](predictor.md), [idle-tools](idle-tools.md), [pieces-of-names](pieces-of-names.md), [width](width.md), [start-timing](start-timing.md), [cancelling](cancelling.md), [who-chains-a-fork](who-chains-a-fork.md), [scouts](scouts.md), [hints](hints.md), [hedging](hedging.md), [learned-hedges](learned-hedges.md), [prices](prices.md), [one-price](one-price.md), [cold-start](cold-start.md), [sooner-start](sooner-start.md), [real-replies](real-replies.md), [missed-waits](missed-waits.md), [advice](advice.md), [time-saved](time-saved.md), [refuted-by](refuted-by.md) |
| Protecting tools | [throttle](throttle.md), [leases](leases.md), [finding-limits](finding-limits.md), [server-windows](server-windows.md), [proving-room-sooner](proving-room-sooner.md), [overstated-limits](overstated-limits.md), [retry-storm](retry-storm.md), [priority](priority.md), [read-budget](read-budget.md), [pauses](pauses.md), [step-limits](step-limits.md) |
| Storms of alerts | [alerts](alerts.md), [sharing-design](sharing-design.md), [shared-reads](shared-reads.md), [preparations](preparations.md), [prepare-all](prepare-all.md), [jobs](jobs.md) |
| Writes | [write-fencing](write-fencing.md), [write-attempts](write-attempts.md), [one-write-turn](one-write-turn.md), [shared-keys](shared-keys.md), [older-keys](older-keys.md), [holds](holds.md), [settle](settle.md), [resolved-outputs](resolved-outputs.md), [writes-side-by-side](writes-side-by-side.md), [undo](undo.md), [locks](locks.md), [signals](signals.md) |
| Runbooks and tools | [expressions](expressions.md), [dialects](dialects.md), [numbers-and-text](numbers-and-text.md), [blocks](blocks.md), [labels](labels.md), [runbooks-and-their-tools](runbooks-and-their-tools.md), [reading-replies](reading-replies.md), [replies-by-definition](replies-by-definition.md), [masks](masks.md) |
| Workers | [tool-connections](tool-connections.md), [reaching-tools](reaching-tools.md), [filling-workers](filling-workers.md), [near-workers](near-workers.md), [subsets-of-workers](subsets-of-workers.md), [worker-size](worker-size.md), [worker-trust](worker-trust.md), [pools](pools.md) |
| Replication | [facts-in-the-log](facts-in-the-log.md), [items-in-the-log](items-in-the-log.md), [replication-transport](replication-transport.md), [safe-recovery](safe-recovery.md), [farewells](farewells.md), [marks](marks.md), [catching-up](catching-up.md), [replacing-a-replica](replacing-a-replica.md), [failover](failover.md), [syncs-of-an-election](syncs-of-an-election.md), [quick-return](quick-return.md), [clocks](clocks.md), [metadata](metadata.md), [restore](restore.md), [regions](regions.md) |
| Storage and formats | [storage](storage.md), [history-files](history-files.md), [large-values](large-values.md), [positional-codec](positional-codec.md), [cluster-format](cluster-format.md), [third-format](third-format.md), [fourth-format](fourth-format.md) |
| Overload and tenants | [admission](admission.md), [one-controller](one-controller.md), [timeshare](timeshare.md), [rooms](rooms.md), [bulk-pace](bulk-pace.md), [health](health.md), [leaders-by-load](leaders-by-load.md), [idle-tenants](idle-tenants.md), [leeway](leeway.md), [link-storms](link-storms.md), [passing-shards-on](passing-shards-on.md) |
| The cost of a step | [overhead](overhead.md), [cost-so-far](cost-so-far.md), [cost-of-the-merge](cost-of-the-merge.md), [batching](batching.md), [rounds](rounds.md), [ticks](ticks.md), [applying](set-aside/applying.md), [compiled-planner](compiled-planner.md), [lean-worker](lean-worker.md), [garbage](garbage.md), [one-shard](one-shard.md), [light-load](light-load.md), [side-effects-of-speed](side-effects-of-speed.md) |
| Scale | [scale](scale.md), [cold-peak](cold-peak.md), [growth](growth.md), [separate-machines](separate-machines.md), [scale-rig](scale-rig.md), [where-the-time-goes](where-the-time-goes.md), [dialling](dialling.md) |
| Interfaces | [api](api.md), [kubernetes](kubernetes.md), [stalled-answers](stalled-answers.md), [console](console.md), [command-start](command-start.md), [manual](set-aside/manual.md) |
| Measuring | [baseline](baseline.md), [benchmark-rig](benchmark-rig.md), [realistic-workloads](realistic-workloads.md), [shareable-workloads](shareable-workloads.md), [earlier-figures](earlier-figures.md) |
| The mechanisms that 0.4 replaced | [extra-calls](extra-calls.md), [early-gets](early-gets.md), [no-invented-queue](no-invented-queue.md), [asking-about-copies](asking-about-copies.md), [writes-and-later-calls](writes-and-later-calls.md), [two-bounds-of-a-window](two-bounds-of-a-window.md), [staging](staging.md), [lost-majority](lost-majority.md), [deaf-nodes](deaf-nodes.md), [testing-0.4](testing-0.4.md), [open-in-0.4](open-in-0.4.md) |
| Testing | [simulator](simulator.md), [fault-runs](fault-runs.md), [promises-checker](promises-checker.md), [bugs-found](bugs-found.md), [testing-the-third-release](testing-the-third-release.md), [changed-tests](changed-tests.md), [changed-checks-0.4](changed-checks-0.4.md), [ci](ci.md) |
| The code | [names](names.md), [shard-layers](shard-layers.md), [libraries](libraries.md), [tuning](tuning.md) |
