# Overload and memory

## How a coordinator shares its time

| Work | How it is shared |
| --- | --- |
| A workflow's moves: evaluating steps, planning and starting calls | A namespace that has taken more than half of a leader's time queues, and gets 4 ms at a turn. The others do not wait for its queue. |
| An evaluation that needs over 10 ms, or a sixty-fourth of a step's budget | It runs on a side thread while its shard goes on. These use half of the cores, and a namespace with none running gets one more, up to four times as many. The result is the same. |
| Guessing on such an expression | The workflow stops guessing. Reads that need no guess still start early. |
| A submission with an input of over 16 KiB | It is checked in its namespace's turn. |

Time in a namespace's own queues is not the node's delay, so a heavy tenant does not make its node look sick.

## What gives way, and in which order

Each coordinator measures its *delay*, which is about what queues add to one step: the wait for a leader's thread, for the workers, and for the API or a commit.
It acts on the median of the last second.

| Delay | Action |
| --- | --- |
| Over 40 ms | Leaders gather more facts into each commit, for up to 160 ms on a node with little CPU. |
| Over 100 ms | Fewer workflows guess, until the delay is back at 100 ms. The namespace that uses the most time loses its guesses first, and within it `low` before `normal` before `high`. |
| Still over 100 ms when nothing guesses, or over 50 to 100 ms for 0.4 s while a namespace's work is 1.6 times what it was | The namespace gets a limit on its live workflows, and submissions past it get 429. Nothing guesses or hedges while they do. The limit moves to keep the delay at 6% of the time of its calls, from 12 to 60 ms, and is lifted once it has refused nobody for 22 s, when all who were told to wait have come back. |

- **A short delay is borne where it will pass.** For a namespace whose calls are slow, the delays that limit it are up to four times as long while the machine has idle cores. While the code is still being compiled they are up to ten times as long, for 15 s of overload.
- **Only the biggest are limited.** A namespace that uses less than half of the time that the biggest does is never refused for the node's delay. Namespaces that are limited together end up with about equal time.
  Time includes evaluations, planning, and the bytes that are committed.
- **A namespace whose own queues are long** is limited in the same way, but alone, and the others go on guessing.
- **Priority.** `low` is refused at four fifths of the limit, and `high` only at five quarters. So each gets what the higher ones leave.
- **A light load is never refused**, however slow the machine: each coordinator takes 100 live workflows, or up to 500 if their calls are slow, shared among the namespaces that are submitting.
- **Workflows that only wait**, for a person or a hung tool, stop counting within a minute.
- **Giving shards away comes first.** No limit begins in the first 10 s of a sickness, or for 3 s after the node has taken a shard over while a peer has room. Nor does one begin for about 15 s after a namespace has gained many workflows with a shard.

A coordinator also refuses for want of room:

| Reading | Who gets 429 |
| --- | --- |
| Long-lived objects fill 75% of the heap after a collection | The namespaces with more than an equal share of its live workflows. Nothing guesses. |
| They fill 85% for 3 s, or 95%, or the disk has under 256 MiB free | All |
| Large definitions in use would fill a quarter of the heap | Workflows that need one more |
| Doubts that keep shared keys after their steps, and unsent notices, fill a namespace's share of their room | That namespace, until they are resolved or sent |
| A namespace's large replies and wide steps have queued without a break for 30 s; 15 s for `low`, 60 s for `high` | That namespace |

`forkline status` and the metric `forkline_refusing` say when a node is refusing for its own sake.

## Large replies and wide steps

- Waiting for room is not the tool's time. It does not count towards `timeout` or `retry_for`, or make a tool look slow.
  It does count towards a workflow's `deadline`.
- Heartbeats, writes and their small outcomes pass all reads' results on a link. A large message travels in pieces of 60 KiB.
- One namespace gets at most two thirds of a room for one tool or step, and busy namespaces tend to equal shares. Writes have a share of their own.
- A step whose turn has come always goes on in the end, even if it needs more than the whole room. An approval with a long message may first need others to end.
- Guesses and other early reads start only in the first half of their share. An early result that does not fit is dropped, and read
  once more in its turn. So is one that has waited for longer than `fresh_for`.
- A read's `for_each` fails at the first item with which its outputs pass 8 MiB, unless an earlier item fails. Later items are then not called, or their replies are thrown away.

## The rooms

A coordinator's rooms, with the bounds that are shares of its heap, are budgets in one plan. Each owns a small part of the heap: a sixteenth for reads, and a 32nd to a 128th
for the others. Past that it borrows from a common part, up to the size below. So one budget may be large, but all together, with the predictor's tables, stay within 70% of the heap.
`forkline_memory_used_bytes` and `forkline_memory_limit_bytes` show each.

| Where | What it holds | Size | When it is full |
| --- | --- | --- | --- |
| Coordinator | Reads, from their orders until their steps are committed. An open read counts for its arguments and its step's recent replies, and for 32 KiB at least. | A quarter of the heap | Reads wait to start, oldest step first. |
| Coordinator | The evaluated arguments of steps that have over 4 KiB, for as long as they work on them. A held write and a poll between its rounds hold none. | A sixteenth of the heap | The step waits behind others of the same step, priority and bucket, and is then evaluated again. |
| Coordinator | The values that costly evaluations have parsed or built, past 4 MiB each | An eighth of the heap | They wait, but for one, for which namespaces take turns. One namespace gets a third at most. |
| Coordinator | Those of a write, from its place at the tool until the attempt ends | A sixteenth of the heap | They wait on the disk. |
| Coordinator | A notice's arguments and a workflow's output of over 4 KiB, until they are committed | The same sixteenth | The workflow waits, and they are evaluated again. A group's further doubts are shown as their notices get room. |
| Coordinator | The messages of open approvals that have over 1,024 characters | A quarter of the heap, shared equally among the shards | The workflow stays `running`, and its `retrying` says why. Its approval and that `timeout` begin once others have ended. |
| Coordinator | Objects of over 10,000 members, while they are parsed | One for each 256 MiB of heap | They wait. |
| Coordinator | Replies over 32 KiB, from their link until they are committed | 8 MiB | They wait at their workers. |
| Worker | Replies over 32 KiB, or with about 20 KiB of headers, from their sockets until they have left | 48 MiB, or a twelfth of the heap if that is less | They wait in their sockets, or wait to be decompressed. |
| Worker | Open reads, at 32 KiB each | A quarter of the heap | Reads wait to start. |
| Worker | Open writes, at 32 KiB each | Another quarter | Writes wait, and are ordered again if that takes too long. |
| Worker | Requests over 32 KiB, until their calls end | A sixteenth of the heap | They wait, and are made again. |
| Worker | Replies and arguments over 64 KiB, while they are parsed | Text of a 256th of the heap, or one | They wait. |
| Worker | Large replies of token servers | A sixty-fourth of the heap | They wait in their sockets. |
| Worker | Calls with over 4 KiB of arguments, until they end | A twentieth of the heap | They wait at their coordinator. |
| Worker | Finished reads, kept for a new leader | 32 MiB, for 2 minutes | Large ones go first, and a new leader would read them again. |
| Between coordinators | Messages over 32 KiB that are arriving | A thirty-second of the heap | They wait at their sender. |
| Between coordinators | Those that wait to leave | A sixteenth of the heap | The request is tried again, and gets 503 in the end. |

So that they cannot all wait for each other, a few may overdraw. A room holds twice its size at most, and one reply or step more.

A tool may hang up on a reply that has waited long in its socket. The read is then retried. A write is treated as after any broken
connection, but only waits behind other large replies to its own namespace's writes.

## The pace of bulk work

Bulk work is a `for_each` of more than 32 reads, and the part of a reply past 256 KiB. It could fill a node's cores and disk, so each
coordinator takes it at a pace. A call counts as 16 KiB.

| The node's delay | The pace |
| --- | --- |
| At rest | 12 MB, or 750 calls, a second |
| Under 50 ms | Doubles each second while work waits for it |
| Over 50 ms | Falls, but never below 4 MB, or 250 calls, a second |

The delay is how long events wait for leaders, commits for the disks, and heartbeats for the workers. Namespaces share the pace equally, and each
finishes its oldest step first. On an idle cluster, the last call of a step of 1,000 items starts about 0.8 s after the first.

When a namespace's reads have queued for room or for the pace for 30 s without a break, its new workflows get 429 until that queue has
emptied. For `low` priority it is 15 s, and for `high` 60 s. `forkline_reads_queued_seconds` shows that time. To take more bulk work, add cores or coordinators, or give the tool an `output` that keeps less.

## Bounds on calls

| What | Limit | Past it |
| --- | --- | --- |
| A request's path and query; each header | 65,536 characters; 1 MiB if it reads a pool's secret | The step fails. |
| A request's body | 8 MiB | The step fails. |
| A reply, once it is decompressed | 4 MiB. With `output`, 32 MiB, of which the expression may read a million values; less on a worker with a heap under 800 MiB. | A read fails. |
| Values that a worker parses of smaller replies, or of a call's arguments | One for each 192 bytes of its heap, and two thirds as many of an MCP result. With 640 MiB, any 4 MiB fit. | The reply cannot be used; the step fails unsent. |
| A token server's reply | 128 KiB | The call is not sent. |
| Reads in one report of a pool's worker | 100,000 | It loses its link. |
| A reply's headers, and its trailers | 128 KiB, and 256 lines | The attempt fails. |
| Control characters in a reply that is text, but for tabs and line breaks | A million, or a fifth of it if that is more | The body cannot be used. |
| An MCP server's own requests, such as pings, that await their answers | 16 in a session, each with an id and method of 1,024 characters | Further ones get no answer. |
| Redirects; pages | 5; 1,000 | The call fails; the tool is refused. |
| A secret's file | 1 MiB | The call is not sent. |
| A job's `every` | At least 10 ms | The tool is refused. |
| One poll or cancel of a job | A third of `timeout`, and at most 30 s | It is sent again. |

## Bounds in the API

| What | Limit | Past it |
| --- | --- | --- |
| A body | 16 MiB for submissions, resolutions and definitions; else 1 MiB | 413 |
| A resolved output, or a signal | 4 MiB | 413 |
| A workflow's signals that come before their turn | 8 MiB | 429 |
| A lock's key | 1,024 characters | 400 |
| A submission or a resolution, apart from its input or output | 1 MiB | 413 |
| One alert | 15 MiB, and 50,000 labels and annotations. A delivery may hold any number, and its answer lists 10,000. | It is refused, and the others start. |
| Bodies being read or handled on one node | 16 MiB and a sixteenth of the heap | 503 |
| Bodies being parsed on one node | One over 1 MiB, and one over 64 KiB | They wait. |
| One body's tree | Half the heap. With 256 MiB any input fits, and with 1 GiB any output, and any definition with up to about 1 MB of expressions. | 413 |
| Answers that clients have not read, and headers, frames and refused requests that they have not ended, on one node | An eighth of the heap | From three quarters of that, the connection that holds most is closed. Until its memory is free, so is any that would pass the bound with more than 8 KiB and one answer. |
| Open requests on one node; and apart from them, long polls and event streams | A sixth of the heap, at about 3.5 KiB each: 200,000 with 4 GiB. One namespace gets four fifths. | 503 |
| What open requests work with | It counts among the open requests: a body's parsed fields, a tree of over a twentieth of the heap, 8 KiB for each alert or bulk item in hand, and 8 MiB for a preview. | 503 |
| Long polls and event streams at one node's leaders, from all nodes | One for each 4 KiB of heap | 429 |
| Requests of one route that a node works on at once, for lists, timelines, figures and new definitions | One for each 64 MiB of heap, and 4 at least | They wait, namespace by namespace, and get 503 after 5 s. |
| URL; headers | 8 KiB; 32 KiB | 414; 431 |
| Time for a body | 30 s | 408 |
| Time for the first headers; for reading an answer and sending the next | 30 s; 5 min | The connection is closed. |
| Connections | Three quarters of the process's limit on open files, and one for each 33 KiB of heap, or 15 KiB without TLS | The connection is closed. |
| New connections that wait for a busy node, which takes the newest first, and any after 2 s | 4,096 | The oldest is closed. |
| Requests on one HTTP/2 connection | 100,000 | The client queues them. |
| `wait` | 10 min | It counts as 10 min. |
| Items in a page or a bulk request; alert routes | 1,000 | 400 |
| Approvals' messages in a page of workflows | About 4 million characters, shared out among the shards | The page ends early, and `next` gives the rest. |
| A page of namespaces; of tokens | 1,000; 10,000 | `next` gives the rest. |
| A comment or a reason | 4,096 characters | 400 |

## Bounds in the cluster

| What | Limit | Past it |
| --- | --- | --- |
| Coordinators; shards | 256; 512 | They are refused. |
| Namespaces; deleted namespaces; tokens | 100,000; 250,000; 200,000, of which one namespace gets four fifths | 409 |
| Tools in a namespace; runbooks | 10,000 each | 409 |
| One namespace's definitions; all of them | 128 MiB; 1 GiB | 409 |
| Documents in one `apply` | 20,000, within one body | 400 |
| A namespace's replaced versions of runbooks; the former tools that they keep | 10,000; 16 MiB | The oldest is forgotten. Its workflows make the requests with which they began. |
| A namespace's allowed hosts | 200 | 400 |
| Servers with a declared limit | 10,000 | 409 |
| Versions of a runbook | 20 | The oldest goes. |
| Audit entries | 10,000, or 50,000 of the last 30 days | A namespace that has over 1,000 gives up its own oldest. For any other, the oldest of all goes. |
| A deferred alert | 32 KiB | Its workflow starts at once. |
| An alert's firing | Remembered for 30 days after its last delivery | It counts as new. |
| History | `disk_budget` | The oldest goes, and its ids stay taken. |
| New workflows | What the nodes can run | 429 |
| Definitions that compile to 1 MiB or more, in the live workflows and preparations of one node's leaders | A quarter of the heap, with each counted once. The last fifth of that is for namespaces that hold none. | A workflow that needs another gets 429, and its preparation starts nothing. |
| Doubts that keep shared keys after their steps, and unsent notices, at one node's leaders | A quarter of the heap, at 3 to 7 KiB each. One namespace gets two thirds, and each gets 1 MiB. | That namespace's new workflows get 429. |
| The messages of all open approvals that have over 1,024 characters | A quarter of a coordinator's heap, of which one namespace gets two thirds. With 8 GiB, that is 40,000 of 32 KiB. | Further ones wait, and say so. |
| Bytes of replies and messages in a node | Shares of its heap | Work waits. |
| A link's handshake | 10 s, and frames of 2 KiB | The connection is dropped. |
| A message between nodes; the small ones waiting on one link | 256 MiB each | The link is closed, and dialled again. |
| Answers of over 1 KiB that wait on one link | A thirty-second of the heap | They are asked for again, and then get 503. |
| Silence on a link | 8 to 10 s | The link is closed, and dialled again. |
| Runbooks and tools with their own series in a node's `/metrics`; in its statistics | 500; 20,000 | The rest count as `(other)`. |
| Workflows counted by `forkline_workflows_in_doubt` | 10,000 | The rest are not counted. |
| A node's log file | 32 MiB | It replaces the one before it. |

## Bounds on guessing

Past these, a workflow only takes longer.

| What | Limit | Past it |
| --- | --- | --- |
| Steps ahead of the turn | 32 on guesses, 256 on real results | They start as the turn moves on. |
| Predictor's heap on each coordinator | About 48 MiB | The largest and longest unused tables shrink. |
| Runbooks whose lessons a coordinator has in memory | 16,384 in use, or 256 idle | Idle ones move to the disk, which keeps the latest 1 GiB. |
| A guessed value | About 4 KiB | It is not learned. |
| Clues for a guess | 12 arguments, 12 inputs, 6 earlier outputs | The rest are ignored. |
| A runbook with no right guess | 5,000 results in a row | Only one workflow in eight goes on guessing, until one is right. The others only get late hedges. |
| Lessons that a coordinator passes on | 8,192 a second, 1,024 for one runbook. Of what is well known, 64. | The others learn from a sample. |
| Latest replies that a coordinator keeps as guesses | 8,192, of about 250 bytes each | A newer one takes the place. |
| Lessons of idle runbooks on a coordinator's disk | 1 GiB | The oldest go. |
| Evaluating one plan's guesses | 10 ms, or a sixty-fourth of a step's limit | That workflow stops guessing. |
| Replies that a coordinator keeps for sharing | 32 MiB | The oldest is dropped, and asked for again if it is wanted. |
| Shared queries in progress at one keeper | 20,000 | Further ones are shared only within each coordinator. |
| New calls of one shared query | One in 20 ms, apart from retries and hedges | Reads wait for the next call, and share it. |
| The wait for a keeper before a shared call | 0.6 s | The workflow calls anyway. |
| Preparations in one shard | 2,000 and 16 MiB, each for 60 s | The namespace that holds most loses its newest. |
| Pending alerts that one watch prepares | 1,000 a second | The rest wait. |

## What an idle namespace costs

| Part | While it is used | While it is idle |
| --- | --- | --- |
| Its name and tokens | On every coordinator's heap | The same, at about 0.5 KB for a namespace with one token |
| Its tools, runbooks and routes | On the heaps of the coordinators that use them | After 30 s, only compressed on each coordinator's disk, in `shelf/` |
| Leases of its declared limits | Renewed on every coordinator | Given back after 10 s, once its buckets are full |
| What the predictor has learned | On the coordinators that run it, and on its three homes | On the disks of its homes, in `idle-lessons/`. Each coordinator also keeps its 256 latest runbooks in memory. |
| Its metrics | Series of its own, for 500 runbooks and tools on each coordinator | Its places go to others when they are needed. |

The first workflow after a pause compiles its runbook, which takes about a millisecond for eight steps, and waits about 20 ms for a lease if
its first tool declares a limit. A namespace's homes are chosen by hashing. Another coordinator asks a home for its lessons, so
with more than three coordinators that workflow's first guesses may come late. Lessons of idle runbooks do not follow when a growing cluster moves a home, and are then learned again.

A coordinator that starts is sent the names and tokens, and fetches only the definitions that its disk lacks. Both directories
can be deleted while it is stopped.
