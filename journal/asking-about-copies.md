# Asking about copies before a read fails

**Problem.** Some tools refuse a query while an equal one runs. A guess, a hedge, an early read or a call that a lost node left behind can so fail a step that the serial run passes.
`ReadCall.judge` had six cases for a rejection, which guessed from its status and from timers whether it had met a copy. They saw only one workflow's attempts, so [CR3](bugs/CR3.md), [CR4](bugs/CR4.md) and [VC3](bugs/VC3.md) stayed open.

## Options

| Option | Result |
| --- | --- |
| Retry a 409 wherever a copy could be (fc0d99cc) | It retried true errors, and lost a page by it ([VC3](bugs/VC3.md)). It missed every other status. |
| Tell the server's ledger each guess (ebeb762d) | In a storm some guess was always open, so a true 404 held each page for 22 s ([CR3](bugs/CR3.md)). Every guess cost a message. |
| A home shard for each request | Not built: every success would pay for the message. |
| **Ask all shards, only on a failure** | Chosen. A success sends nothing, and makes fewer objects than it did. |

## The design

Each leader notes a hash of every attempt's request: the open ones in a map, and the last 8,192 that ended in a ring of numbers. A failure that would end a read asks every shard whether one overlapped it.

| Question | Answer | Why |
| --- | --- | --- |
| Which failures? | Any rejection, and the last failure of its retries, unless that is a time-out or [got no connection](bugs/copies-without-end.md). | Tools answer 429 and 503 to copies too. |
| And the failures before it? | [They are asked about too](#the-refusals-before-the-last), and given back. | Otherwise one true failure after a copy's 503s is the last ([KB7](bugs/KB7.md)). |
| Which attempts count? | Extra and lost ones, resends, and the workflow's own. For a resend, all. | A resend is later than the serial run's call, so it can meet a call that that would have missed. Such excuses end after `timeout` plus `retry_for`, since other workflows never cease. |
| When was a copy not running? | When it failed in the same way. | Extra calls must match word for word, and be no older than the read's barrier ([VC2](bugs/VC2.md)). Others need only the same status, or two would excuse each other for ever ([RC1](bugs/RC1.md)). |
| How does the waiting end? | A question bars extra calls with that request for 3 s, and is renewed. Only attempts from before the first question are awaited. | A bar that lapses needs no message to lift it, and survives no leader. |
| Whose clock? | The first question allows for the skew. Later ones carry the shard's own counts back to it. | Otherwise one copy would excuse several attempts. |
| A lost or deposed leader? | Questions are repeated every 200 ms, and answered after a round of the log. | `ShardMail` would double the messages, and keep state that nobody needs. |
| A lost worker? | Its attempts count for the tool's `timeout`. The read backs off and tries again meanwhile. | To wait that out would miss deadlines that a retry meets. |
| A leader and a worker lost together? | Each tool that the inherited workflows can have been calling counts as having a lost copy. | Nothing else is left to know. To count every tool would bring back [NR6](bugs/NR6.md). |
| How does a new leader know that a worker was lost? | Its node remembers. A node that has just started believes an older one that hears the same workers. | Without that, each restart would hold true rejections for a `timeout`. |

A worker hands over a dropped read as one that was rejected, with its sealed version. That needed no new field, and older leaders drop it.

## The refusals before the last

| Option | Result |
| --- | --- |
| With the last failure, ask for how long copies ran beside the earlier ones (up to 01ed59a2) | A shard that had forgotten gave nothing back. |
| That, and count all that it has forgotten | Not built. At 14 calls a second a shard forgets within the default `retry_for`, so every true outage would take up to twice as long to fail its step, as it would after any election. |
| **Ask 0.2 to 0.4 s after a refusal, while the retries go on** | Chosen. It is the same question as for a last failure, so the spans and their arithmetic went. |

A verdict covers the refusals since the last one, and gives back all of them or none. So "cannot tell" is worth an attempt or two, and the first question already bars new copies.
The log holds a read's time as if its open refusals had been given back, since a new leader could not tell. That needed no new field.
A refusal that is over within 0.2 s sends no message. The others share five messages a second between each two shards.

A new leader used to fail a step on a long `Retry-After` that an early read had got. It now sends the read once more, inside that pause, since a copy may have caused it. One call too many is the smaller harm.

## What failed

- We expected to delete `EarlierLeaders`. Workers cannot name what died with them, so its reasoning lives on in `InheritedReads`, and applies only after a worker's loss.
- The simulator's seed 1424 showed a new leader failing a step, unsent, on an inherited `Retry-After` that a copy had caused. Doubting inherited pauses mended only that case: in seed 18575 one item failed on an equal item's pause. Now every pause has a minute of grace until its own failure stands, and a new leader doubts the longer ones.
- Two of 490,000 seeds failed a read for a copy. In 58613 the new leader's node had never had a link to the lost worker, so now any node's word that one was lost counts for every shard. In 434798 a sleeping workflow had left a guess in a pool that the new leader had no other reason to ask, so now a failure there makes it ask.
- In 636135 and 973736, of a million, the node that had lost the worker led no shard. Where workers link to only some nodes, every new leader now supposes a loss. That holds a true rejection for up to a `timeout` after a change of leader, as a visitor's leaving already could.
- To ask again after any two rejections of a hedged pair would cost each slow, true rejection a third call. So only a 409 does that, which is the one place where a status still matters.

## What it costs

A failing step takes one message to each shard, and a round of each shard's log. Failures within 20 ms share those. While a shard has no leader, failures wait for it.

## What it cannot know

- A copy through another pool, or at another address. Nothing says that two addresses are one server.
- A copy that outlives its tool's `timeout` or its connection.
- A copy that was lost with both its worker and its leader, if its workflow had ended or was only prepared, or if every node that knew of that worker has restarted (seed 797389).
- Other shards' later copies, until every node has format 6.

## What cannot be asked

Three kinds of copy were at first left as limits. Each let a failure stand that an extra call had caused.

| Copy | Before | Now | What it costs |
| --- | --- | --- | --- |
| Another namespace's | Not compared, so that no tenant could watch or hold up another | Compared like any other. A pool's tool keeps its namespace in the hash, since its address is private. | A tenant that knows another's whole request can bar its guesses, and delay its failure by keeping the same call open, for its own tool's `timeout`. It can delay no success. Tenants that share a server already share its window. |
| A silent shard's | One `timeout` of waiting and one more try, then the failure stood | It never stands. The read is sent once in each `timeout`, so a success gets through. | While a shard has lost its majority, reads that are truly rejected wait in all shards. A dead shard cannot be told from one that is cut off and still guessing, and a fault may cost time but no answer. |
| Another shard's, in an upgrade | The failure stood at once. | A copy is supposed, as after a lost worker, for one `timeout` from the first failure. | A true rejection takes that long, and about ten calls. |

The last is not whole. A leader of 0.3 keeps no record and heeds no bar, so it can start one guess after another with the same request.
The asker then sees only refusals, exactly as from a tool that truly rejects the read, where failing is right.
To hold every failure until the upgrade ends would be safe, but an operator may leave one node upgraded for days, and no rejected read would end in that time.
`CopiesAcrossShardsTest` marks it as `copies-in-an-upgrade`. The simulator's oracle no longer excuses a silent shard.
