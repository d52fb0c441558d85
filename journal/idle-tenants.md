# An idle tenant costs nothing

The first release refused the 1,001st namespace. With 999 a restart took 37 s and a scrape of the metrics was 5 MB, and 5,000 idle tools on
24 nodes took 2.9 cores. The cause was the same each time: whatever a tenant had ever had was kept alive on every node. So one rule now covers
definitions, leases, lessons and metrics. Each is in memory, and spoken of, only while it is used.

## Where definitions live

| Option | Why not, or why |
| --- | --- |
| Whole on every heap, with higher limits | A change copied the map of namespaces and summed every source, so defining 10,000 tenants is quadratic. Every start was sent all of it. Only reasoned. |
| Packed, but on every heap | The benchmark's 10,000 namespaces pack into 8.6 MB, which would do. But tenants choose how well their text compresses, so the limit of 128 MiB for all could not rise. |
| Only on the metadata group, or in a tenant's shard, and fetched on use | Nothing at all would grow with tenants times coordinators. But a leader reads a tool's limits and allowed hosts in its turn. One that took over a workflow would have to wait for another group, and running workflows must go on while that elects. Only reasoned. |
| Packed on every disk by digest, and opened on use | Chosen. The 10,000 take 12 MB of each disk. A start is sent an index, and fetches what its disk lacks. |

So two things do still grow with tenants times coordinators: that disk copy, and the names and tokens on each heap. A request must be
authenticated before its namespace is known.

A digest means the same bytes on any disk. So the shelf needs no sync and no notion of being old or foreign. A changed namespace is
packed only once it has gone idle, or for a snapshot, since packing a large one at each change would be quadratic too.

Changes took one round of the log each. They now share rounds, and 230,000 of them took 286 s on three cores, with the client on the same cores.
That made two new faults. The audit trail, by which a repeated command is known, can now turn over within a retry's patience, so a command older than
the whole trail is refused. And the log is snapshotted by entries or by 64 MiB, so a start could have 100,000 changes to apply in a cold JVM.
The first full run showed that: 59 s against 34 s for one namespace, on a machine that was also compiling. The metadata group now asks for snapshots sooner.

## Leases

The first idea was to let an unused ledger simply stop, and its leases lapse. Tokens that nodes hold would then be lost, and it must
outlive the longest time-out. The second was to let each node leave by itself. But a ledger knows that it hears of every call only
when every shard's leader reports, and workflows are spread over all shards anyway. Both were only reasoned about.

A tool is therefore awake on all nodes or on none. When all say that it is unused, the ledger gives each a share of nothing, waits until they
confirm it and the buckets are full, and closes. A limit of one call an hour stays awake for that hour, because only the nodes' leases carry
a part-empty bucket to the next keeper. The price is about 20 ms for the first call, and a first guess that must ask twice. One test demanded that a runbook
which runs ten times a day guesses at once, which is just what cost the 2.9 cores. It now demands success at the second ask.

## Lessons

Idle runbooks move to the disk with the predictor's tables, where they used to be evicted. Only three homes keep a namespace's lessons, and other nodes
drop gossip about runbooks that they do not run. With three coordinators all are homes, so the default cluster guesses as before. Gossip is still sent to every
node: it grows with traffic and not with tenants, and has a cap. Homes were tested without a cluster of more than four.

## The cost that was not expected

We expected the catalog to decide the cost of a step. Compiling did. With Zipf traffic over 100,000 runbooks, most workflows are their runbook's first on their node.

| One runbook of eight steps, in a warm JVM | CPU |
| --- | --- |
| Before | 8.6 ms, of which CEL spent two thirds on declaring its functions afresh for each check |
| With checkers that know only the functions called, and no second check of an expression that reads no step | 0.85 ms |

For all 2,447 expressions in the tests that the full checker accepts, the narrow one gave the same tree, types and overloads. It rejected the same 45 others.
A compiled runbook holds 38 KB for about 1 KB of source, so the cache's bound of 16 MiB of source allowed 500 MB. It now counts entries too.

## Measured

`forkline bench tenants`, one run each, with the cluster and the client on three cores of a busy machine. A build shared those cores during both runs' traffic
for 10,000 namespaces, so their waits are void. The JVMs were still compiling too, which adds the same CPU to both sides and so flatters the ratio.

| One namespace, and 10,000 | 100 a second for 60 s, before the sooner snapshots | 50 a second for 45 s |
| --- | --- | --- |
| CPU a step, in ms | 3.19 and 3.53 | 5.67 and 6.31 |
| Idle cores | 0.37 and 0.37 | 0.39 and 0.38 |
| Restart, in s | 34 and 59 | 33 and 34 |
| `/metrics`, in KiB | 26 and 348 | 25 and 339 |
| All nodes' memory after the restart, in MiB | 3,331 and 4,710 | 2,193 and 2,500 |
| p50 of the wait, in s | 0.28 and 5.10 | 0.25 and 1.95 |

One run on a quiet machine of 8 cores, at 100 a second for 60 s, shows that the ratio was indeed flattered: **a step took 2.81 and 6.57 ms, which misses the goal of 1.2 times**.
Idle cores were 0.43 and 0.39, the restart took 16.5 and 16.1 s, and the p50 of the wait was 0.21 and 0.64 s. The extra CPU has not been profiled.

A runbook's first run has nothing to guess from, so its eight steps take 0.8 s even on an idle machine.

## Deleting

Asking the shards and then deleting loses to a submission in between. Deleting first, and letting stragglers run, would free their writes from the namespace's holds and
allowed hosts. So the namespace is closed first. A closing that expired by the clock would race with a slow deletion, so only the log lifts one.
Ended workflows count too while a notice of theirs is unsent, for the same reason as stragglers.

## Listing every namespace

A listing of the whole cluster sent each shard one query for each namespace. A new index by start would cost every workflow another write, and old data would lack it.
A shard now reads back through its latest endings, which gives a first page at once, and goes namespace by namespace only for deep pages and rare filters.
