# Limits on tools

## Declared limits

| Field | What holds, for the whole cluster |
| --- | --- |
| `max_concurrency` | Open calls. A call counts until its reply or its `timeout`, even if no step wants it any more. A write counts from just before its intent is replicated. |
| `max_rate`, `max_burst` | A token bucket. A call's token takes up room in the bucket until the call is handed to a worker, or a pool's worker is about to send it, so only a delay in the network or at that worker can bring two calls a little closer together. A call that is not sent after all gives its token back, unless its coordinator dies or the message is lost. |
| `max_rate_per` | One bucket for each value of that argument. A value whose bucket is empty holds up no other. |

These limits belong to a tool's name in its namespace: two tools with one URL do not share them. A changed limit applies to calls that have not started, as soon as the leases have been renewed.
Workflows keep their own definitions of a deleted tool, and the strictest of their limits holds for all of them.

Confirmed calls that find no room wait, by priority and then the oldest workflow first. The wait is not part of `timeout`.
A coordinator answers 429 to a new workflow if 2,000 calls of its namespace, of its priority or a higher one, already wait there for a tool that it calls, and the oldest of their workflows is two minutes old. Other runbooks are not affected.

## When nodes fail

Each coordinator admits calls from a lease. The leader of the shard that the tool's name hashes to moves leases to where the demand is, so a limit may be smaller than the number of coordinators.
When no coordinator has used a tool for 10 s, and its buckets are full, the leases are given back and the tool costs no message. The next submission fetches them again, which takes a few messages and rounds of that shard's log, and needs it to have a leader.

| Event | Effect |
| --- | --- |
| That shard has no leader | Leases stay as they are for 15 s. Then calls to a tool with a declared limit wait for a leader. |
| That shard gets a new leader while another has none | Only the leases that coordinators still hold can be used, for 17 s and the tool's `timeout`. |
| A coordinator is killed, paused or cut off | Its share is frozen until its shards have new leaders. |
| A worker is paused or cut off | Its calls count until their time-out, or until it is back and says that they are not open. An order that reaches it a few seconds late is not sent, and the call is ordered again. |
| A leader and a worker are lost together, or every node is | The calls that the worker could have had count until it answers, or for the tool's `timeout` and at most 7 s more. The rest of the limit stays in use. |

For that, each leader logs how many calls it may have open at each limited tool, between what it has and twice that, and on which workers.
A read that would pass that number waits for one round of replication. An idle cluster restarts with its whole limit.

`max_concurrency` can be exceeded by a worker that freezes in the instant between its last look at the clock and sending, for longer
than the tool's `timeout`. Only the tool could refuse that call.

That shard's leader lends only tokens that its log counts as spent, so no pause, election or restart makes a token twice. Tokens that a dead coordinator held count as spent too. A next leader can miss only a call that had its token through a stall of that log of over 15 s, and left just before the election.

| `max_rate` | What is logged | After a change of that leader |
| --- | --- | --- |
| Under one a second | Each token, as a call needs it. A coordinator holds one spare at most, for half a second after a guess. | The bucket goes on from the log, up to 1.4 s late. If a token was lent just then, it is up to 15 s later still, but no worse than empty once every shard has a leader. A token that was on its way to a coordinator as either died is lost. |
| One a second or more | That this leader may lend for the next 0.4 s, or longer if its log is slow. | The buckets start empty when that time is over. Coordinators keep the tokens that they hold. |

## Extra calls

A call is *confirmed* if its step's turn has come. Any other is *extra*: a guess, a hedge, a preparation, or an *early read*, which needs no guess and leaves before its turn.
An extra call starts at once or not at all. If it fails, it is not retried: its step makes its own attempt in its turn.
Only a step that carries on after errors takes that failure for its own, once it has waited a tenth of the time to a `deadline`.

An extra call is refused for the first of these reasons that applies.

| Reason | When |
| --- | --- |
| `off` | An operator has switched guessing off, or the coordinator is short of memory or time. Early reads go on. |
| `queue` | A confirmed call is waiting for the tool. |
| `rate` | The bucket is half empty. |
| `declared_limit` | Only the reserve of the tool's or its server's limit is left: half the square root of the limit, rounded up. Or a `deadline` depends on that limit: see below. |
| `found_limit` | The server's or the path's window is full. |
| `budget` | The budget of wasted calls is spent. Early reads go on. |

An early read that is refused asks again until its turn comes. The last few places go to early reads, and then to the calls that save the most for their waste. If a guess finds no place while half of a declared limit is free, its coordinator fetches places from idle ones, and the guess asks again up to three times within 0.2 s.

A call cannot be taken back. So if a read queues at a limit that has had an extra call within a minute, the wait uses none of its `retry_for`, nor of a poll's `for`.
Behind its own overdue attempt, that holds only while an extra call has a place there, and for a step that carries on after errors only for a tenth of the time to a `deadline`.

A `deadline` does run on. A limited tool therefore gets no extra call if a runbook that calls it has a deadline under ten times what one could cost: the tool's `timeout`, or its step's if that is longer, under `max_concurrency`, or the time to refill half the bucket under `max_rate`.
Shorten that `timeout` to let its reads start early. Under a server's limit, the callers of all its tools count, in every namespace. A version that is replaced counts for one more deadline, and a deleted runbook no longer.

`GET /statistics` gives each tool's open and queued calls, limit, waste and current reason. The same are in the metrics.

## The budget

Each coordinator keeps one for each tool. A speculative call costs 1 when it starts, and is refunded if it is needed. So the budget holds however sure the predictor is.

| | Each needed call earns | It starts with | It saves up to |
| --- | --- | --- | --- |
| By default | 1.5 | 750 | That, and 10 s of earnings |
| `forkline guessing on LEVEL --budget B` | B | 16 B | That, and 10 s of earnings |

On a cluster of more than three coordinators, the default start of three is divided among them all.
The last of a budget goes to the calls that save the most. The default is a bound for one tool: the planner aims lower, over all of a namespace's tools.

`unlimited` lifts the reserve, the budget and the windows, to show what they prevent. Declared limits still hold.

## Servers that declare nothing

Forkline protects the server, and not the tool's name. All tools whose URLs have one host and port count together, in every namespace.
Each server has a **window**: a guess starts only while fewer calls than that are open there, confirmed ones included. Confirmed calls never wait for the window.

Early reads keep to the window too, once the server has been seen full. Until then they may pass it, since the server would get them anyway.
That needs a `timeout` that other calls can wait out: a minute at most, and a tenth at most of any `deadline` of the namespace's runbooks that call that server. No runbook of the namespace that has a deadline may write there.

1. **The window starts at four calls, and only replies can widen it.** It stays a quarter above the highest load at which the server seems to answer in its usual time, or at twice the load for which that is beyond doubt.
   It never runs more than a tenth ahead of the highest load at which a call has been answered, and a count of that load is dropped if it proves over a quarter too high. So a roomy server takes every guess after about a minute of steady traffic, or two if calls are few or vary widely.
   A burst above all earlier load gets few guesses until the replies to it are in.
2. **It stops where calls get slower.** Forkline compares how long calls took with how many were open. Once it sees latency rise with load, it keeps the window at about
   that load. It lowers the window for two rounds of calls in eight, to see whether less load is quicker, and so it follows a server that shrinks or grows.
   A server with a queue answers as many calls a second as it ever has. One that stays slow while it answers fewer has changed, and so has one that becomes slow at a load that it used to take well. Either is measured afresh, from a window of four.
3. **It stays below the load at which calls fail.** A 429, a 5xx, a time-out, a broken or refused connection and a reply that is long overdue all count alike. Failures that come
   at any load, and are rare, do not count. The window then leaves a reserve of the square root of that load. This is remembered for as long as 120 calls take one after another, and twice as long with each further
   failure, up to an hour. It is forgotten sooner if confirmed calls succeed above that load, or the overdue replies arrive after all, as they do after a pause.
   Calls that are dropped in silence can look like a queue. So for two minutes after an overdue call has failed, the window stays below a load at which calls seem to get slower, by the same reserve. That ends sooner if it was a chance loss, which 5,000 answers have followed.
4. **It shuts for ten minutes once over a quarter of recent calls have timed out**, or failed after more than a second. The server may still be working on them.

Each path on a server also has a window of its own, by the same rules. A path is let past the server's window once its own calls do well at a load at which others are slow or fail.
That is how a gateway, with separate capacity behind each path, is told from one shared server. Two names or ports of one machine count as two servers.

A write's 503 leaves it in doubt, so writes get more care. If guesses hold a server near the highest load at which it has answered, a write waits until there is room or they have left, and new guesses stop for it. That load must be proved: it counts only calls that were open at one moment, and all answered. For an hour after such a write, the window goes by that proof too.
While slow calls hold the proof up, a server that has not been seen full is also believed for a load through which one path has answered 16 calls in a row.
If it loses calls when it is full, guesses leave it a further three times the square root of the window, up to 30 places. A small server then gets none.
A write also waits for early reads that may be in a queue, which is until a later call is answered. It does so while at least four calls are open, and as many as the server has answered in its usual time, or while four of those reads are overdue. One that has timed out counts for two minutes from its send.
If other calls fill the server while a write waits, it waits on for room, for 30 s in all. At a server that has not been seen full, a wait for guesses ends once one path has answered 16 later calls in a row. Writes that have waited for long leave at the pace at which they came.
No write of a workflow with a `deadline` waits. Nor does one that holds a shared key or a declared limit, if any runbook that calls its tool has a deadline.
A resend waits for half of what is left of its tool's window at most.
If its coordinator has not called that server lately, it first asks what the others have open there, for 0.25 s at most.
A write does not wait if it can outlast the guesses: its `retry_for` is a minute or more, and its tool deduplicates for as long or its server refuses with 429.

A confirmed read that fails or times out at a server so filled, also by early reads, is retried without using its `retry_for` or a poll's `for`, for up to a minute. So its last failure stands only once its coordinator has heard what the others had open, which takes about 0.3 s from its send.
So is one that gets a 429 or a `Retry-After` within a minute after an extra call at its server, since they may have spent a limit on the rate. Its `Retry-After` is waited out if it ends within a minute after the step's `retry_for` would.
For a step that carries on after errors, that minute shrinks to a tenth of the time to a `deadline`. If a `Retry-After` fails it for that, its coordinator sends the server no guess for ten minutes.
A write that is throttled so soon after guesses has that minute too.
A guess's `Retry-After` is waited out on the same terms. Otherwise, and in any poll or workflow with a `deadline`, the step makes its own attempt in its turn.
An early read's `Retry-After` holds like one that guesses may have caused, unless it would take over a tenth of the time to a `deadline`. Then, too, the step makes its own attempt. So it does if the read had a cache buster, and the pause is too long to wait out.

A full server may also drop a call in silence. So if a needed read is long overdue at a server that has lately had guesses, a speculative workflow sends it again, twice at most, and that call may use the reserve.

Each coordinator saves what it has learned in its data directory every 10 s, so a restart or a change of leader loses little. A server that nobody is calling costs no message.
A namespace sees only the load at which its own tool's server was found full, as `found_concurrency`.

## Retries at a full server

With no declared limit, a confirmed call leaves as soon as its own pause is over, whatever other calls have met. After a 429 with no `Retry-After`, each pause is about four times the last, up to 10 s.
A tool that is past its capacity then serves calls in no order, so declare its `max_concurrency` to have them queue by age and priority.

If its reads time out, a tool that declares no `max_concurrency` has their retries paced, on each coordinator and by its own calls alone. It may still be working on the first attempts.
Forkline allows 50 retries, then one every 2 s, and two more for each quick answer. A read that times out again also rests, for one to two times its `timeout` for each earlier time-out, unless the tool answers another call quickly. On each coordinator, one read at a time goes without that rest, to see whether the server is back. The attempt at the end of `retry_for` is always made.
