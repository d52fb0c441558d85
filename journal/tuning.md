# The controllers' rules and constants

The manual once had these, but no user can act on them. They were [moved here](set-aside/manual.md) as they stood at `7ab759a3`, or from "Limits through failures" on at `330c81e9`. The code has the present values.

## [Servers' windows](server-windows.md)

1. **The window starts at four calls, and only replies can widen it.** It stays a quarter above the highest load at which the server seems to answer in its usual time, or at twice the load for which that is beyond doubt.
   It never runs more than a tenth ahead of the highest load at which a call has been answered. So a roomy server takes every guess after about a minute of steady traffic, or two if calls are few or vary widely.
   A burst above all earlier load gets few guesses until the replies to it are in.
2. **It stops where calls get slower.** Forkline compares how long calls took with how many were open. Once it sees latency rise with load, it keeps the window at about
   that load. It lowers the window for two rounds of calls in eight, to see whether less load is quicker, and so it follows a server that shrinks or grows.
   A server with a queue answers as many calls a second as it ever has. One that stays slow while it answers fewer has changed, and so has one that becomes slow at a load that it used to take well. Either is measured afresh, from a window of four.
3. **It stays below the load at which calls fail.** A 429, a 5xx, a time-out, a broken or refused connection and a reply that is long overdue all count alike. Failures that come
   at any load, and are rare, do not count. The window then leaves a reserve of the square root of that load. This is remembered for as long as 120 calls take one after another, and twice as long with each further
   failure, up to an hour. It is forgotten sooner if confirmed calls succeed above that load, or the overdue replies arrive after all, as they do after a pause.
   Calls that are dropped in silence can look like a queue. So for two minutes after an overdue call has failed, the window stays below a load at which calls seem to get slower, by the same reserve.

Each path on a server also has a window of its own, by the same rules. A path is let past the server's window once its own calls do well at a load at which others are slow or fail.
That is how a gateway, with separate capacity behind each path, is told from one shared server. Two names or ports of one machine count as two servers.

The last few places go only to the calls that save the most for their waste. If a guess finds no place while half of a declared limit is free, its coordinator fetches places from idle ones, and the guess asks again up to three times within 0.2 s.

## [Lending tokens](leases.md)

For that, each leader logs how many calls it may have open at each limited tool, between what it has and twice that, and on which workers.
A read that would pass that number waits for one round of replication. An idle cluster restarts with its whole limit.

| `max_rate` | What is logged | After a change of that leader |
| --- | --- | --- |
| Under one a second | Each token, as a call needs it. A coordinator holds one spare at most, for half a second after a guess. | The bucket goes on from the log, up to 1.4 s late. If a token was lent just then, it is up to 15 s later still, but no worse than empty once every shard has a leader. A token that was on its way to a coordinator as either died is lost. |
| One a second or more | That this leader may lend for the next 0.4 s, or longer if its log is slow. | The buckets start empty when that time is over. Coordinators keep the tokens that they hold. |

## [The price of waste](one-price.md)

Even a very quick call costs something, and a workflow that is already taking long pays as little as a third of the price. Where a runbook's reads take less than 10 ms, nothing is guessed unless one of them stalls.

Each first guess is scored when its real result arrives. If a runbook's guesses come true half as often as the predictor said, its odds are halved. That also covers answers that change while a call is open, and a predictor of your own that claims too much. A sudden fall in one namespace is noticed within a few dozen results, and lowers the odds of all its runbooks at once.

Guessing has to pay its way. **For each percent that it adds to the tools' time, it must make workflows a percent faster than in `parallel`.** Each coordinator measures both for each namespace. It raises the price while there is more waste than that, and lowers it while there is less, down to a floor at which a second of waste must save 70 ms.

The price moves over a few hundred steps, or over the life of the running workflows if there are many. Waste that was allowed and not made is kept as a small credit, and a new namespace starts with it. So a short burst, or a runbook's first runs, can waste more than this. The budget bounds that.

## [Admission](one-controller.md)

| Work | How it is shared |
| --- | --- |
| A workflow's moves: evaluating steps, planning and starting calls | A namespace that has taken more than half of a leader's time queues, and gets 4 ms at a turn. The others do not wait for its queue. |
| An evaluation that needs over 10 ms, or a sixty-fourth of a step's budget | It runs on a side thread while its shard goes on. These use half of the cores, and a namespace with none running gets one more, up to four times as many. The result is the same. |
| Guessing on such an expression | The workflow stops guessing. Reads that need no guess still start early. |
| A submission with an input of over 16 KiB | It is checked in its namespace's turn. |

| Delay | Action |
| --- | --- |
| Over 40 ms | Leaders gather more facts into each commit, for up to 160 ms on a node with little CPU. |
| Over 100 ms | Fewer workflows guess, until the delay is back at 100 ms. The namespace that uses the most time loses its guesses first, and within it `low` before `normal` before `high`. |
| Still over 100 ms when nothing guesses, or over 50 to 100 ms for 0.4 s while a namespace's work is 1.6 times what it was | The namespace gets a limit on its live workflows, and submissions past it get 429. Nothing guesses or hedges while they do. The limit moves to keep the delay at 6% of the time of its calls, from 12 to 60 ms, and is lifted once it has refused nobody for 2 s. |

- **Giving shards away comes first.** No limit begins in the first 10 s of a sickness, or for 3 s after the node has taken a shard over while a peer has room. Nor does one begin for about 15 s after a namespace has gained many workflows with a shard.

## [Sickness and restarts](health.md)

For a node that is behind or was just sick, less is enough: a sync of 25 ms, or a machine that other programs fill. A node has room if it uses under 70% of
its cores, its machine is under 80% busy, and it guesses in full.

A node takes its shards back after 10 s of good readings. Each relapse within five minutes doubles that, up to 80 s, but nothing is waited for while a peer refuses work, or once a lease or a worker is back.
A sick node still votes, and is ready if it keeps up with its logs and no write has been open for 3 s.

A node that has just started needs more CPU for the same work. So it asks for its busy shards one at a time: the next when it has used under
70% of its cores for a second, or after 5 s. If its shards hold 250 live workflows or more, it is not ready until it has led them all for 2 s with that much room,
or for at most 45 s after it has caught up. That paces a rolling restart, and costs a quiet cluster nothing.

## [Replacing a replica](replacing-a-replica.md)

Each step waits until a majority of the members before it, and of those after it, has just answered, has recovered and is not stopping.
A member that missed a change still votes for the newcomer.

A replica that has left is deleted after about 6 s. It is stopped first, and kept unless the metadata group then confirms that it has left.
Once the metadata says that a replica has been replaced, its answers count for nothing, not even for `forkline recover`.

## [Workers](filling-workers.md)

A worker that has been idle starts with 64 calls a second, and that at most doubles each half second, so a sudden burst is spread widely at first. When no worker has room, calls are spread over all.

Beside its own coordinators, a worker dials these:

| Whom | For how long |
| --- | --- |
| The new leader of a shard that one of its own led, or whose calls it holds | Until those calls are over, and 5 s more |
| A stand-in for one that is silent for 2.5 s, or cut off from most others | Until that one returns |
| All of them | While it drains |

## [Limits through failures](leases.md)

Limits hold through failures. The leader of one shard keeps each tool's limit, and leases shares of it to the
coordinators that need them. Leases that go unused for 10 s are given back, and the next call then needs that shard to
have a leader.

| Event | Effect |
| --- | --- |
| That shard has no leader | The leases last for 15 s. Then calls of the tool wait. |
| It gets a new leader | No token is made twice. A bucket of one call a second or more starts empty, after 0.4 s or a slow log's delay. A slower one goes on from the log up to 1.4 s late, or 15 s more if a token was lent just then. |
| A coordinator is killed, paused or cut off | Its share is frozen until its shards have new leaders, and a dead one's tokens count as spent. |
| A worker is paused or cut off | Its calls count until their time-out. An order that reaches it a few seconds late is not sent. |
| A leader and a worker are lost together | The calls that the worker could have had, which may be twice what the leader had open, count until it answers, or for `timeout` and at most 7 s more. An idle cluster restarts with its whole limit. |

The limits belong to a tool's name in its namespace, so two tools with one URL do not share them. A changed limit soon
applies to calls that have not started. Where workflows keep copies of a deleted tool, the strictest of their limits
holds for all.

The wait at a limit is no part of `timeout`. A coordinator answers 429 to a new workflow once 2,000 calls of its
namespace, of its priority or a higher one, wait there for one of its tools, and the oldest of their workflows is two
minutes old.

A write counts against `max_concurrency` from just before its intent is replicated. A call that is not sent after all gives its token back. The reserve that guesses leave of a declared limit is half its square root, rounded up.

## [The budget](throttle.md)

Each coordinator keeps a budget of wasted calls for each tool. A speculative call costs 1 when it starts, and is
refunded if it is needed, so the budget holds however sure the predictor is. The last of a budget or a limit goes to the
calls that save most.

Each needed call earns 1.5, and the budget starts with 750. More than three coordinators divide the start of three among
them. With `forkline guessing on LEVEL --budget B`, a call earns B, and the start is 16 B. A budget saves up to its
start plus 10 s of earnings.

## [Servers that are full](finding-limits.md)

A write's 503 would leave it in doubt, so a write waits for guesses to leave a server that is nearly full. It does not
if the server queues, or if it can outlast them, with a `retry_for` of a minute or more and a tool that deduplicates for
as long or refuses with 429. Nor does it wait if its workflow has a `deadline`, or if it holds a shared key or a
declared limit and any runbook that calls its tool has one. A resend waits for at most half of what is left of
`deduplicates`. A coordinator that has not called the server lately first asks the others, for up to 0.25 s.

A confirmed read that fails there is retried for up to a minute without using its `retry_for` or a poll's `for`. One
that is long overdue may have been dropped, so a speculative workflow sends it again, at most twice.

A refused guess never fails its step. Its `Retry-After` is waited out if it ends within a minute after the step's
`retry_for` would. Otherwise, and in any poll or workflow with a `deadline`, the step makes its own attempt in its turn.

If a tool declares no `max_concurrency`, each coordinator slows its confirmed calls in two cases, judged by that tool's
own calls:

- When over a third of the attempts get 429, calls queue until there has been none for 3 s.
- When reads time out, the tool may still be working on them. So after 50 retries only one goes every 2 s, and two more
  for each quick answer. Until the tool answers quickly, a read also rests for one or two `timeout`s for each earlier
  time-out. The attempt at the end of `retry_for` is always made.

## [Scouts](scouts.md) and [hedges](learned-hedges.md)

In every mode, a committed read follows each earlier wait, approval, signal and poll, and each earlier write that
`affects` it. It may start on the guess that such a step is skipped, and is made again if the step runs. A GET or a job
may not, since a cache could answer the second call with the first. Writes, live reads and reads with `fresh_for: 0s`
never start early.

Their replies are never committed or shared, their failures fail nothing, and a timeline shows them as discarded. They
are priced and limited like any guess, and keep to `never_guess`. Neither goes to a `live-read` or a tool with
`fresh_for: 0s`, or passes an approval, a signal or a lock. Where they do not help, one workflow in about 30 goes on
trying them.

- A scout, and every later read of its workflow, carries `Cache-Control: no-cache`. After a resume or a change of
  leader, so does each read that follows a write, a wait or the like.
- Some caches ignore that, so **a GET is never scouted**. Give a tool `method: POST` where its API allows.
- A step is scouted only once it has had a reply without `Age`, `max-age` or `Expires`, and never after one with them,
  until a restart or a change of the tool.
- A tool with `share_for` or a `job` gets no scouts, and nor does a dry run.

A hedge is a second attempt at a read that is still open. The first success counts, and the other attempt is waste,
priced like a wrong guess. A write is never hedged. Forkline measures for each tool whether a hedge pays at once, when
the call is late, or when it is twice as late. Late means slower than 19 in 20 calls of its step, and twice their
median.

Where hedges have not been seen to pay, one call in 400 gets one as a trial, as do a new tool's first few. Late hedges
begin once a step has run two dozen times, are limited to one for ten needed calls, and also cover live reads, polls and
the items of a `for_each`.

A tool may reject a copy of a running query. So a 4xx fails no step while an earlier attempt is open, and a 409 does
only if its attempt was alone. For one `timeout` after a read's worker or leader was lost, no attempt counts as alone
and `retry_for` does not run, but for at most a tenth of the time left to a `deadline`. A poll, or a workflow with a
`deadline`, does not wait out a hedge's `Retry-After`.

## [Shared reads](sharing-design.md) and [preparations](preparations.md)

Only a successful reply is shared. A call runs on for those who wait for it, even if its own workflow is cancelled, has
guessed wrongly or has a shorter `timeout`. If it fails or its worker or leader is lost, one of those who waited calls
for the rest, within 2 s if the caller's coordinator falls silent. After a second failure each calls for itself. One of
them may also hedge a slow call for all.

Waiting for another's call takes no place or token at the tool. If the tool is full, each workflow queues as usual, and
the first to get a place calls for all. Each call of a shared tool first waits for one round trip to the coordinator
that keeps track of its query. Sizes and counts has the bounds.

Forkline asks the tool every one to five seconds, works out when each pending alert will fire, and prepares it once. A
read with a short `fresh_for` waits until half of that time is left. If the tool fails, a coordinator logs why, and
alerts run as usual.

A firing alert *adopts* the preparation that has the same route and input, and whose labels it has too. It takes the
reads that have been answered, and makes the others itself. The prepared calls carried the id `RUNBOOK.pending.DIGEST`.

Its calls never queue, count against the budget of wasted calls, and use only room that no guess
wants. The fewer of a runbook's preparations are submitted, the less room they take. If only a third are, they use only
a tool that is nearly idle.

## [Rooms](rooms.md) and [the pace of wide steps](bulk-pace.md)

Only the biggest namespaces are limited, and they end up with about equal time. One that uses less than half as much as
the biggest is never refused for the node's delay. `low` priority is refused at four fifths of the limit, and `high`
only at five quarters. Workflows that only wait stop counting within a minute. However slow its machine, a coordinator
takes 100 live workflows, or up to 500 if their calls are slow.

| When | Who gets 429 |
| --- | --- |
| Long-lived objects fill 75% of the heap | Namespaces with more than an equal share of its live workflows. Nothing guesses. |
| They fill 85% for 3 s, or 95%, or the disk has under 256 MiB free | All. |
| Large definitions would fill a quarter of the heap | Workflows that need one more. |
| A namespace's large replies and wide steps have queued for 30 s without a break, or 15 s for `low` and 60 s for `high` | That namespace, until its queue is empty. |

- Waiting for room counts towards a `deadline`, but not towards `timeout` or `retry_for`, and makes no tool look slow.
- Heartbeats, writes and their small outcomes overtake the results of reads.
- One namespace gets at most two thirds of a room for one tool or step, and busy namespaces tend to equal shares. Writes
  have a share of their own.
- A step whose turn has come always goes on in the end, even if it needs more than the whole room. So a room may hold up
  to twice its size, and one reply or step more.
- Guesses and other early reads use only the first half of their share. An early result that does not fit is dropped,
  and read again in its turn.

| Where | The room holds | Its size |
| --- | --- | --- |
| Coordinator | Reads until they are committed, at 32 KiB each or more | A quarter of the heap |
| Coordinator | Arguments of over 4 KiB that steps are working on, and those of open writes | A sixteenth of the heap each |
| Coordinator | Replies of over 32 KiB until they are committed | 8 MiB |
| Coordinator | Messages of over 32 KiB from other coordinators, and to them. A request that finds no room to leave is tried again, and gets 503 in the end. | A thirty-second, and a sixteenth, of the heap |
| Worker | Replies of over 32 KiB until they have left | 48 MiB, or a twelfth of the heap if that is less |
| Worker | Open reads, at 32 KiB each | A quarter of the heap |
| Worker | Open calls with over 4 KiB of arguments | A twentieth of the heap |
| Worker | Finished reads, which a new leader would otherwise make again | 32 MiB, for 2 minutes |

A tool may hang up on a reply that has waited long in its socket, which counts as a broken connection. A write's reply
waits only behind other large replies to its own namespace's writes.

A `for_each` of more than 32 reads, and the part of a reply past 256 KiB, could fill a node's cores and disk. So each
coordinator starts such work at 12 MB, or 750 calls, a second. On an idle cluster, the last of 1,000 items thus starts
about 0.8 s after the first. The pace doubles each second while the node's delay is under 50 ms, and never falls below
4 MB, or 250 calls. Namespaces share it equally.

A workflow that waits for a timer or a person keeps none of its values in memory. A running one keeps the parts that
later steps read, if they are under 2 KiB each, and the replies and arguments of steps that have
not yet committed. A waiting write's arguments stay on the disk if they are over 4 KiB.

Answers are sent in pieces of 128 KiB, so a slow client costs the node that it asked about 256 KiB, and the leader
nothing.

## Bounds inside a node

| What | Limit | Past it |
| --- | --- | --- |
| Mistakes reported at once | 500 | The rest are left out. |
| Discarded calls in a timeline | 100 | The rest are left out. |
| Bodies being read or handled on one node | 16 MiB and a sixteenth of the heap | 503 |
| Bodies being parsed on one node | One over 1 MiB, and one over 64 KiB | They wait. |
| One body's tree | Half the heap. With 256 MiB any input fits, and with 1 GiB any output, and any definition with up to about 1 MB of expressions. | 413 |
| Open requests on one node; and apart from them, long polls and event streams | A sixth of the heap, at about 3.5 KiB each: 200,000 with 4 GiB. One namespace gets four fifths. | 503 |
| What open requests work with | It counts among the open requests: a body's parsed fields, a tree of over a twentieth of the heap, 8 KiB for each alert or bulk item in hand, and 8 MiB for a preview. | 503 |
| Long polls and event streams at one node's leaders, from all nodes | One for each 4 KiB of heap | 429 |
| Requests of one route that a node works on at once, for lists, timelines, figures and new definitions | One for each 64 MiB of heap, and 4 at least | They wait, namespace by namespace, and get 503 after 5 s. |
| Time for the first headers; for reading an answer and sending the next | 30 s; 5 min | The connection is closed. |
| New connections that wait for a busy node, which takes the newest first, and any after 2 s | 4,096 | The oldest is closed. |
| Requests on one HTTP/2 connection | 100,000 | The client queues them. |
| Approvals' messages and labels in a page of workflows | About 4 million characters, shared out among the shards | The page ends early, and `next` gives the rest. |
| A namespace's replaced versions of runbooks; the former tools that they keep | 10,000; 16 MiB | The oldest is forgotten. Its workflows make the requests with which they began. |
| Definitions that compile to 1 MiB or more, in the live workflows and preparations of one node's leaders | A quarter of the heap, with each counted once. The last fifth of that is for namespaces that hold none. | A workflow that needs another gets 429, and its preparation starts nothing. |
| A link's handshake | 10 s, and frames of 2 KiB | The connection is dropped. |
| A message between nodes; the small ones waiting on one link | 256 MiB each | The link is closed, and dialled again. |
| Answers of over 1 KiB that wait on one link | A thirty-second of the heap | They are asked for again, and then get 503. |
| Silence on a link | 8 to 10 s | The link is closed, and dialled again. |
| Runbooks and tools with their own series in a node's `/metrics`; in its statistics | 500; 20,000 | The rest count as `(other)`. |
| Runbooks whose learned answers a coordinator has in memory | 16,384 in use, or 256 idle | Idle ones move to the disk, which keeps the latest 1 GiB. |
| Clues for a guess | 12 arguments, 12 inputs, 6 earlier outputs | The rest are ignored. |
| A runbook with no right guess | 5,000 results in a row | Only one workflow in eight goes on guessing, until one is right. The others only get late hedges. |
| Results that a coordinator passes on for others to learn | 8,192 a second, 1,024 for one runbook. Of what is well known, 64. | The others learn from a sample. |
| Latest replies that a coordinator keeps as guesses | 8,192, of about 250 bytes each | A newer one takes the place. |
| Evaluating one plan's guesses | 10 ms, or a sixty-fourth of a step's limit | That workflow stops guessing. |
| Shared queries that one coordinator keeps track of | 20,000 | Further ones are shared only within each coordinator. |
| New calls of one shared query | One in 20 ms, apart from retries and hedges | Reads wait for the next call, and share it. |
| The wait for that coordinator before a shared call | 0.6 s | The workflow calls anyway. |
| Pending alerts that one watch prepares | 1,000 a second | The rest wait. |

## [Farewells](farewells.md), [marks](marks.md) and [catching up](catching-up.md)

With five replicas, one that restarts needs all four others, or three sound ones with the leader among them. So five go
on with one dead while another restarts. With two dead, a restart or a crash is a pause, and a loss of power makes the
shard wait.

A replica that stops cleanly leaves a *farewell* in its leader's memory, and of five in a second replica's, which says
how far its log went. That serves for one start. It does not if a replica that kept it has restarted or is silent, if
the shard has had an election or a change of members since, or if the replica had not recovered when it stopped.

For a crash, a replica keeps the same facts in a *mark* under `/dev/shm/forkline-UID/`, which outlasts the process but
is in no copy of a disk. A container therefore needs a `/dev/shm` that outlasts it, as a Kubernetes pod's does. Enough
peers to make a majority must confirm the mark. They do not if they have restarted too, if the members are being
changed, if the replica had been ready for under a second or has since started without its mark, or if its machine's
memory was put back from an image.

A replica that was away is sent only the entries that it missed. The others keep those until they are larger than the
shard's store or number 160,000, or until they restart or are down to their *reserve* of disk. The reserve is 1 GiB, or
a quarter of a disk under 4 GiB.

Past that, the replica is sent a snapshot of the whole store. A node takes three at a time, or one if they reach into
its reserve. If a snapshot fits only in place of the old store, the replica deletes that first, and if it does not fit
at all, it waits for room. A slow replica never holds up a commit, or fills its leader's disk.

When a replica moves, the newcomer catches up and joins before the old one leaves. Only a silent one leaves first, and
the shard then no longer waits for it. Every commit still needs two disks, or three of five. A replica that has left is
deleted once the metadata group confirms that, and its answers then count for nothing, not even for `recover`.

If a majority is gone for good, start empty nodes with their ids and addresses. The shard resumes from the survivor's
log, and steps that only the others had are lost. Workers can run on. An empty node does not believe a single restarted
peer, whose disk may be from before a restore. It waits for a second peer, for every address in its config, or for
`recover`, and its log says so.

| Fault | What the replica does |
| --- | --- |
| A log entry is torn or fails its checksum | Keeps the entries before it, and fetches the rest. All replicas may have a write that a power cut tore, since that was never acknowledged. |
| A snapshot is damaged | Sets its files aside, and fetches the leader's. A shard with no sound copy waits. |
| A crash while a snapshot is written or received | Starts from the snapshot before. |
| A read fails | Reads again for 3 s before it counts the bytes as damaged. |
| The `founding`, `cluster` or `format` file is damaged | Goes on without it, since the metadata group has what it held. |
| A write fails, or under 16 MiB is free | Stops acknowledging, deletes what it can spare, and starts again by itself once 32 MiB is free. |
| The file system is read-only at a start | Exits and says so. It then counts as dead. |
| A follower's disk is slow | Is not taken for dead, but is not ready while a write has been open for 3 s. |
| The leader's disk hangs | Hands over once it is 3 s behind its followers. |
| A majority's disks are slow | Waits longer in elections, up to 20 s. A leader gives up when an entry has waited 15 s. |
| Its disk hangs for two minutes while it stops | Exits with status 70. |

## [Placement](replacing-a-replica.md), [failover](failover.md) and [clocks](clocks.md)

Replicas move by themselves, four at a time: first off removed coordinators, then over all zones, and then to even out
the load. Leaders are spread evenly. `balanced` in `GET /v1/cluster` is true once nothing more is due to move. With five
coordinators, the metadata group gets five replicas, unless `replicas` is 1 or five would put a majority in one zone
where three do not.

When nobody has heard from a coordinator for `replace_after`, its replicas are rebuilt on the others, two at a time. A
new metadata leader starts that time again. A shard waits if another of its members is restarting, or if the only spare
would put its majority in one zone. So with three zones, a coordinator is replaced from its own zone, and a whole zone
is waited for. The dead node stays listed until you remove it, and is given its share anew if it returns.

| Cause | When |
| --- | --- |
| `slow_disk` | A small sync takes over 100 ms, and four times as long as its peers'. |
| `starved_cpu` | Its work waits over 60 ms for a core, and four times as long as theirs, though it uses under 40% of its cores. |
| `full_disk` | Under 256 MiB is free. |
| `no_lease` | It has not reached the metadata leader for 4 s, and others have. |
| `no_workers` | No worker has reached it for 1.5 s, and some reach others. |
| `behind` | Its leaders, API or commits wait over 100 ms, and four times as long as theirs, while it leads 100 live workflows or more and a peer has room. |
| `full_heap` | Its long-lived heap is over 75%, and they have room. |

| Event | What follows |
| --- | --- |
| A coordinator is killed, paused or cut off | Its shards elect new leaders after 0.5 s of silence. Those take over the open calls, and wait up to 3 s for the workers to say what they hold. |
| A client is waiting on that coordinator | One that is cut off answers 503 after 1.2 s. A paused one says nothing, so ask its `/healthz` while you wait. The shipped clients do, and move on within 1.5 s. |
| A coordinator is starved, or only Raft reaches it | The others take its shards after 1.2 s, or 4 s if they have not heard it since they started. |
| The link between two coordinators breaks | Within 1.2 s their messages go through a third. Their shards commit without the replica that is cut off, so both may be not ready. |
| A coordinator gets SIGTERM | It hands its shards over, takes no new request, and ends its event streams. Long polls get 20 s to end, and then 503. |
| The metadata group has no leader for 4 s | Submissions get 503 and no call starts, even in healthy shards, since a hold may have been answered elsewhere. That wait uses up no `retry_for`. Open calls, timers and approvals go on. A coordinator that starts meanwhile leads nothing. |
| A node is silent while a definition, token or hold changes | The change is answered up to 4 s later, when that node has stopped taking submissions and releasing writes. |
| A new cluster has not yet spread from its founder | Submissions get 429, and writes wait. Definitions, tokens and holds get 503 until the metadata group has its replicas. |
| A node has another cluster's disk, or an empty `data` and a taken id | It is ignored, and the logs say why. A member changes its addresses only together with its disk. |
| A copy of a disk runs beside the original | Never do this. The second is ignored only while the first still speaks. |
| A leader meets a bug | Another takes over, and any workflow at fault is set aside, at the cost of at most one election for each replica. If every leader meets the bug, that shard alone answers 503, and tries again every few seconds. |
| A leader runs out of memory | The process exits with status 70. |

The cluster's time is that of most coordinators' wall clocks, so a minority may be wrong or jump without effect. A node
that drifts corrects its own time, and while it is over 0.1 s ahead it leads nothing and is not ready. With delays of up
to 50 ms each way, all leaders then stay within 0.4 s. So that no timer is cut short, a change of leader adds that much
to an open `wait`, approval, deadline or `Retry-After`.

**If most then go back**, the cluster's time keeps its lead, also through restarts and a restore, so no timer or window
gets longer. Workflows' `started_at`, `ended_at`, `waiting` and approvals follow the wall clocks, while other times,
such as the audit log's, are ahead. To end that, stop all coordinators once no timer or window is open, and delete
`time-jumps` in each `data`.

**If only some coordinators start**, and too few of their clocks agree to outvote a minority, they wait 10 s for more.
Then a clock that is before their last saved time loses, or else the workers' clocks decide. On Linux, a worker on one
coordinator's machine has no say, and one beside them all can speak only for the earliest clock. With no witness, and
over 0.4 s between them, no shard serves until you set the clocks or start more nodes. `/readyz` and the log say so.

## [Connections to tools](tool-connections.md)

Calls use HTTP/1.1. Reads reuse connections, which are kept for 15 s. Each write gets a new one, since a server may
close a used one just as the write leaves. `timeout` covers the connection and the whole reply, and a write that has
used half of it to connect is retried unsent. `Retry-After` may be seconds or a date.

A write's connection stays open for 60 s past its time-out, and a 2xx in that time settles the doubt. It closes sooner
for a drain, or when the `deduplicates` window of the first attempt ends. Until then bytes may still leave, so the doubt
has no `sender_stopped`.

A tool that is out of files leaves new connections unread, and a write would time out there. When a write has waited 3 s
like that, the worker closes its idle connections to the tool. It cannot free what other clients hold, so declare
`max_concurrency` for such a tool.

A host name is looked up again after two seconds, and reads and writes move to a new address together. If a lookup hangs
or fails, the last answer serves for up to 30 s, and other names are not delayed. A name's addresses are tried a quarter
of a second apart. A name may hold `_`, but is then not announced in the TLS handshake (SNI).

Workers read `HTTPS_PROXY`, `HTTP_PROXY` and `NO_PROXY`, in either case. A proxy is `http://host:port`, with
`user:password@` if needed. `NO_PROXY` lists domains, addresses and CIDR blocks, each with an optional port, or is `*`.
A call through `HTTP_PROXY` carries `Cache-Control: no-cache`, unless its tool sets that header. Calls to loopback, and
links between the cluster's own nodes, never use a proxy.

A call costs a busy worker much less CPU than a quiet one. So coordinators fill three workers at a time, and the others
stand by. A worker is full when it uses half a core, or a third of its heap or open files, has about 5,400 calls open,
or falls behind with its heartbeats. A sudden burst is spread more widely, and when all are full, calls go to all. The
loss of a busy worker thus puts more writes in doubt than an even spread would.

## [Pools](pools.md)

It loses its link for a malformed or oversized message, or when its pool sends a coordinator over 2,000 unasked messages
a second. A coordinator takes 500 links of a pool, and 20 new ones a second.

- **Its standard input** is the arguments, as one line of JSON, from a temporary file that is deleted at once. They may
  be hostile, and a `read`'s may be guesses, so quote them.
- **Its environment** is the worker's without any `FORKLINE_` variable, plus its `env`, plus `FORKLINE_WORKFLOW`,
  `FORKLINE_STEP`, `FORKLINE_SPECULATIVE` and `FORKLINE_IDEMPOTENCY_KEY`, which has no quotes.
- **Its standard output** is the reply: JSON or else text, of up to 4 MiB. Blank output is `null`, and broken JSON
  cannot be used unless the tool has `replies: text`. A child that keeps the output open holds the call until `timeout`,
  unless it is a whole JSON object or list.

`at_once` says how many may run on each worker, and is 16 by default. Further reads wait, writes are retried as after a
429, and guesses get only three quarters of the places. A program outlives a killed worker, unless a container or
systemd ends it.

A read costs one round trip to its worker, and a write two. A worker dials again after 2.5 s of silence, and drains for at least 3 s. A daemon that has left both its session and its parent escapes the kill at a time-out.

## [Masks](masks.md)

- The rest of the reply stays readable, and so does a reply that itself says `[secret]`. But to pass on a whole object
  or list is to read all of it.
- A masked value can be counted, tested for presence or `null`, and carried along by `filter`, `for_each` or a tool's
  `output`.
- A key can be masked too. It is then an error to look up a key that it might have been.
- `outcome` sees the true reply, since only its verdict leaves the worker.
- A masked error, such as `failure.reason`, can be put in a text with `+`, `join` or `format`, but cannot be searched or
  cut.

Put a secret in a header where you can. In `path`, `query`, `body` or `form` it is part of a write's bytes, which a
resend must repeat. Such a write costs one more commit, to log a digest of the request, and an unknown outcome is in
doubt if the secret has changed since. The digest is keyed by the cluster's token, so nobody can use a backup to test
guesses at the secret.

## [Restores](restore.md), [growth](growth.md) and [idle tenants](idle-tenants.md)

A write keeps its `Idempotency-Key` only if its bytes are in the backup, and not if it had never left and its tool's
request has changed since. Any other gets a new key, so a tool that deduplicates will not stop the repeat, but will
never answer about other arguments.

A key that the backup shows as taken stays taken, and all who share it show its doubt. If you resolve that as applied,
the key's window runs from the restore. A workflow that had reached the key by then shares that write however long it is
held, or is in doubt if a new write has taken the key meanwhile. It shares a write of the new cluster only if that
window is still open when its hold ends.

Adding coordinators helps only while the cluster has enough shards, because each shard has one leader, which uses one
core at most. `forkline status` says when more are due: once half of the leaders are busy 60% of the time on machines
with cores to spare, or there are more coordinators than replicas and some lead over a quarter more than their share. It
names a number that gives each coordinator four, such as 96 for 24.

A cluster takes up to 100,000 namespaces. One that nobody uses costs no message, and about 0.5 KB of each coordinator's
heap if it has one token. After 30 s its definitions are only on the disk, in `shelf/`. What was learned for it waits in
`idle-lessons/` on three coordinators, and is learned again if a growing cluster picks other ones. You may delete both
directories while a coordinator is stopped.

The first workflow after a pause compiles its runbook, which takes about a millisecond for eight steps. It waits about
20 ms more if its first tool declares a limit. With more than three coordinators, its first guesses may come late.

## Workflows that are set aside

If one workflow makes its leader meet a bug, the coordinator sets it aside and goes on with the rest. `forkline get`
says so, and the coordinator's log has the exception. After three workflows of one runbook have met a bug at one step,
all are set aside there. Cancel them, or upgrade, since a restarted coordinator tries them again.

Such a workflow takes no step and undoes nothing, but keeps its state, its lock and any shared key. It still shows a
doubt, fails at its deadline and sends its notices. One that cannot even be loaded sends no notice, and reports that as
lost at its deadline. Its end may leave the writes of its last step unshown, and then says so: look for them in their
tool. A resume that could repeat one is refused.
