# Large values stay in the store

## The problem

On the first release, 400 workflows that each read 4 MB and then waited for an approval stopped the cluster: each kept 40 MB of parsed JSON, and a restart parsed
it all again. 320 slow readers of a 12 MB workflow grew the coordinators by 10.8 GB. A workflow at its cap of 192 MiB could not be read at all. One namespace's
backlog of outputs stood before every other's facts in its shard.

These are one fault. A record held its values, so whoever needed the record, to count a step or to answer a poll, also got every byte.

## One design

A value over 32 KiB leaves its record when the batch is cut (`0e4d848`). It is stored in pieces of 128 KiB, and the record holds a stand-in with its name and size.
Everything else follows. A new leader reads only records. An answer is records, and its text has a gap for each stand-in. An expression loads what it reads.

| Option for a stand-in | Why not, or why |
| --- | --- |
| A `Json` that drops its text and reloads it by itself | It would free every holder with no other change. But a value is shared between workflows and threads, so a disk read, or a closed store, could turn up in any of them. |
| Name a value by its digest | A write's arguments would be stored once for its doubt and its step. It costs a hash of every large value, and a record of the first release has no such name. |
| Name it by its place: input, result, or a step's arguments or output | Chosen. A place also names a value that is still inside its record. So the same code streams old data, and the 2,000 small steps that overflow an answer. |

Using a stand-in's bytes throws, so a forgotten load is a loud fault and never a wrong value. The simulator packs with a threshold of 0 or 60 bytes in two logs of three.
It found one mistake: to save disk, the items of a `for_each` named no step, and an answer that was read a moment late met the next step's item (`f43a5c3`).

## Trees

| Option | Why not, or why |
| --- | --- |
| Parse at each use | A `for_each` of 1,000 items over a 4 MB output would parse it 1,000 times. |
| A cache with a budget | One tree can take 70 MB, so the budget is either large or useless, and it must be shared by all of a node's leaders. |
| Keep a small view, and hold a large one weakly | Chosen. A large tree lives until the next young collection, so it needs no budget, and is parsed at most once for each collection. |

The planner compares views and hands them on, but seldom looks inside. So a large view is an opaque node that only an expression opens, and the planner hardly changed.
A workflow that waits for a timer or a person drops its planner and even its small views. A new leader takes the message and the deadline from the log, and does not evaluate the step.

We expected parsing to be the cost of the 400 workflows. The profile showed more time in five walks over each tree: for masks, for the ration, for CEL's two conversions and
for the budget. `size()` of a list now builds no items (`fb1db6c`). With the turns that are described below, that took the load from 77 to 43 s, and one coordinator's pauses from 4.2 to 1.3 s in 20 s.

One evaluation could still hold every output at once, through `steps[name]` or a list of whole outputs. It would fail its budget or a limit of size, but only after the heap was full.
So it now counts the trees that it holds (`4a535e7`).

## Answers

The leader decides which progress to show after its round, as before. What that progress counts never changes, so it can be read later, on another thread or replica, and rule 6 still holds.
Two things can change meanwhile, and each has a check: a store can be set back to a snapshot once the term is over, and an expired id can be taken again.

A piece is fetched when the client has taken the last. Growing the pieces for fast clients was rejected, because the kernel's buffer makes every client look fast at first. For the same reason a
streamed answer caps that buffer. Across a round trip of 50 ms, the cap and the pieces limit one reader to a few megabytes a second; that is reasoned, not measured.

The API had a writer that splices stored bytes into an answer. It had never run, because an annotation on `Json` outranks a module's serializer, so each output became a `String` and was encoded again.
We noticed only when a stand-in threw.

## The log

Each namespace has its own queue of facts (`8afa3b2`). Queues for each workflow would also protect a namespace from itself, but workflows share a logged program, and so would need an order between them.

We also had a node's leaders take turns at replicating large values (`177fdf0`), and took that out again (`9d20764`). The table gives the growth of a neighbour's p99, one run each, by
`forkline bench neighbour` on a quiet virtual machine of 8 cores.

| Large values are paced | `waiting` | `big-reads` |
| --- | --- | --- |
| By turns in the log | 0.95 s | 0.91 s |
| At their intake from the workers | 0.28 s | 0.38 s |
| By both | 0.35 s | 0.21 s |

We had guessed that a neighbour waited behind large entries in its own shard. It mostly waited for a CPU, with 20 to 80 threads ready to run, and turns alone still filled every core.

## Results

Each figure is one run of `forkline bench neighbour` on that machine, with three coordinators that are killed above 4 GiB. The builds are from `0e4d848` to `98b5d9c`.
In no run did a node exit, a write go in doubt, an answer differ, or the neighbour get a refusal. The goal for the growth of its p99 is 0.5 s.

| Load | Scale | Growth of p99 | Largest coordinator | Log of one replica | Refused |
| --- | --- | --- | --- | --- | --- |
| `waiting` | 1 | 0.28 s | 1,365 MiB | | 0 |
| | 10 | **0.58 s** | 1,515 MiB | 2,907 MB | 3,270 of 4,000, in **2.1 s** at p99 |
| `wide-writes` | 1 | 0.02 s | 424 MiB | 9.3 MB | 0 |
| | 10 | 0.06 s | 739 MiB | 90 MB | 0 |
| `slow-readers` | 1 | 0.22 s | 557 MiB | 12 MB | 0 |
| | 10 | **0.78, 1.38, 1.70 and 1.22 s** | 790 to 1,321 MiB | 12 MB | 0 |
| `shared-doubt` | 1 | 0.00 s | 384 MiB | 0.2 MB | 0 |
| | 10 | 0.13 s | 404 MiB | 1.6 MB | 327 of 2,000 |

We did not find the cause of the miss with 3,200 readers. We blamed the kernel's buffers, and then the queue of the threads that read answers, and neither change helped. In the last run a separate process
asked each coordinator for the neighbour's workflows many times a second, and never waited over 0.16 s. So the delay is probably in the benchmark's own process, which holds the readers, the neighbour and its tools.

A workflow of 48 outputs of 4.19 MB, on coordinators with heaps of 1 GiB, gave its 201 MB in 0.3 s, and its events in 0.6 s. No coordinator passed 830 MiB. `forkline get` took 7 s.

This table gives each coordinator's live heap, by a class histogram, while workflows wait for an approval whose message filters a 4 MB output. An empty coordinator has 21 MB.

| Build | Workflows | While they wait | After a restart |
| --- | --- | --- | --- |
| The first release | 40 | 669 to 830 MB | 584 to 826 MB |
| Now | 40 | 141 to 151 MB | 22 to 32 MB |
| Now | 100 | 170 to 187 MB | 23 MB |
| Now | 250 | 186 to 199 MB | 24 MB |

What remains before the restart levels off. We take it to be the two log segments that Ratis keeps for each of the 24 shards.

We could not show that the calm path became cheaper. In the one valid pair of runs of `incident`, at 80 workflows a second after 40 s of warm-up, a step cost 3.55 ms before `0e4d848` and 3.77 ms after.
So soon after a start, compiling is much of that. Another pair shared one machine, was overloaded, and is void.

## What is left

A write that is held or in doubt keeps its arguments on its leader, and a new leader loads them. Reloading them from the write's record is not safe as it stands: a deposed leader's replica may already
have forgotten the write. They would have to become a value of the workflow's history, which a write can outlive.
