# Workers and pools

## Which worker gets a call

A call costs a busy worker much less than a quiet one. So coordinators agree on an order of the workers, and give calls to the first three that have room. The others stand by. One in another `region` than the leader, or 20 ms farther away than the nearest, gets calls only when the near ones are full.
A worker has room until it uses half a core, or a third of its heap or of its open files, has about 5,400 calls open, or is much later with a heartbeat than the others.
A worker that has been idle starts with 64 calls a second, and that at most doubles each half second, so a sudden burst is spread widely at first. When no worker has room, calls are spread over all.

The loss of a busy worker therefore puts more writes in doubt than an even spread would, and the loss of one that stands by puts none.

With more than five coordinators, a worker takes calls from only three, two in its region and one in another, so run at least four workers for each coordinator. Every worker must still be able to reach them all.

## Draining

SIGTERM drains a worker. It starts no more calls, finishes those that are open, and exits with 0 once
the outcome of every write is committed. No write is put in doubt. A job that is still open after 15 s is cancelled, and submitted again by another worker.

| State of the cluster | The worker exits |
| --- | --- |
| Every shard's leader says that it has nothing open on the worker | as soon as its calls end |
| A shard is electing, or has no majority | once it has a leader that says so, and otherwise with 1, 60 s after its last call ended |
| No coordinator is reachable, and no outcome is waiting | about 1 s after its last link closed |
| No leader takes a write's outcome | with 1, 60 s after its last call ended |

Give it a grace period (`terminationGracePeriodSeconds`, `TimeoutStopSec`) of twice your longest tool
`timeout` plus 70 s. That allows for a token or a server's start, the call, and the longest wait above.

## Calls

Calls use HTTP/1.1. Leaders retry calls; a worker repeats only a later page or a job's request. It holds a call back only while it has no room.
Each open call holds a socket, so keep `ulimit -n` above their number.
Tools says what each reply means, and where secrets are found.

- `timeout` covers the connection and the whole reply. A write that has used half of it to connect is
  not sent, and is retried. `Retry-After` may be seconds or a date.
- A write takes a used connection only if it is not a resend, has a body of at most 32 KiB, is not sent in plain HTTP through a proxy, and its tool
  deduplicates, is not MCP, and has a `retry_for` above 0. [More](../tool-connections.md#writes-on-used-connections).
- A worker has at most 32 unanswered connections to a server, plus one for each that was answered in the last second, so that it does not keep down a server that drops packets.
  Further calls wait, writes first, and one more dials every 250 ms. After 10 s they fail unsent, and are retried.
- A tool that is out of files leaves new connections unread, and a write on one would time out in doubt. So when a write has
  waited 3 s, and nothing sent since on a new connection has been answered, the worker resets its idle connections
  to that address. It keeps none until one of those is answered. This cannot make room that other clients hold, so declare
  `max_concurrency` for a tool that has few files.
- A write's connection stays open for 60 s past its time-out, but not past its tool's `deduplicates` window or into a drain. A 2xx in that time settles the doubt.
  A resend's is closed when the window of the first attempt ends, even before its time-out.
  Until it is closed, bytes may still leave, so the doubt has no `sender_stopped`, and `not_applied` needs force.
- A reply that stalls gives back, within a second, the room that it has not filled. A reply and output of up to 32 KiB need none.

## A pool worker's config

It belongs to the machine's owner. No coordinator can widen it.

| Field | Meaning |
| --- | --- |
| `connect` | Addresses of the API, or of a load balancer. One that answers is enough, and each address of a name gets its turn. `http` works only on loopback. |
| `token_file` | What `forkline pool create` printed. |
| `id` | Default: the host's name. Each pool has ids of its own. |
| `allow` | The only hosts that a `url` or `token_url` may name, written like allowed hosts, whose place it takes. **With none, no URL is called.** A link-local address must be spelt out. |
| `secrets` | A directory with a file for each secret. They never leave the machine but for a host under `allow`. So a tool may join one with `+`, encode it with `base64.encode(bytes(...))` or choose among them, and never look at one. In `path` it needs a placeholder of its own. It counts as 48 KiB against a request's limits, or as 3 MiB if it has over 16 KiB. |
| `commands` | See below. |
| `tls` | `{ca: FILE}`, if a private authority signed the API's certificate. |
| `health` | As for any worker. |

The link is a WebSocket at `/v1/pool-link`, which speaks every 2 s. A load balancer must pass that upgrade, and needs no stickiness. The worker heeds `HTTPS_PROXY` and `NO_PROXY`. Its token never travels.
Behind a proxy, a worker that cannot look up a name with several addresses needs an entry in `connect` for each coordinator.

## A slow line

While the line moves bytes, it costs only time: no step fails unsent, no write goes in doubt, and arguments and replies cross once for each call of the tool. The same holds for a read that waits for a connection or a command at its worker. Only a workflow's `deadline` ends such a wait.

| What | How |
| --- | --- |
| Turns | Arguments and replies give way to all other messages. Reads share one turn at the line, and each step that writes has its own. |
| A write | Its arguments cross before it is released, so until then a cancel or a hold simply stops it. The release is small, and waits only for the 16 KiB or half second that is already on the line. |
| A read with a limit | It keeps its place and its token while it waits, so a limit also bounds how much of the line a tool takes. |
| A new link or leader | Reads that were open, and writes that were not released, may cross again. A value that needs longer than any link lasts never arrives. |

A worker of release 0.3 or earlier has none of this but the turns. Its write fails unsent, after its `retry_for`, if it waits over 64 s, and so does a read with a limit after 32 s. Thousands of waiting replies can put its writes in doubt.
Its writes are released before they cross, so one can leave up to 0.1 s after a cancel.

## Commands

A tool with `pool` may have `command: NAME` in place of `url`. The config says what that runs, on Linux, with no shell, in the config's folder. deploy/pool has examples for PostgreSQL, Redis and MCP. Their tools and a runbook are in examples/pools, which needs a pool named `site`.

```yaml
commands:
  blockers: {effect: read, run: [./blockers.sh], env: {PGHOST: db.internal}}
  restart: {effect: write, run: [./restart.py], failed: [5], at_once: 1}
  files: {effect: read, mcp: [mcp-server-filesystem, /var/log], tools: [read_text_file]}
```

| Part | Rule |
| --- | --- |
| Input | The arguments, as one line of JSON, from a file in memory. Those of a `read` may be guesses, and any may be hostile, so quote them. |
| Environment | The worker's, less all `FORKLINE_` variables; its `env`; and `FORKLINE_WORKFLOW`, `FORKLINE_STEP`, `FORKLINE_SPECULATIVE` and `FORKLINE_IDEMPOTENCY_KEY`, which has no quotes. |
| Output | JSON, or else text, of up to 4 MiB. Blank output is `null`. Broken JSON cannot be used, unless the tool has `replies: text`. A child that keeps it open holds the call until `timeout`, unless it is a whole JSON object or list. |
| Exit 0 | A success, which `output` and `outcome` see with status 200. Processes that it leaves go on, and what they print is discarded. |
| A code in `failed` | The step fails, and nothing has happened. The error quotes the end of standard error. |
| Any other end | A read is retried, and a write is unknown. |
| `timeout` | It is killed with all that it started, as after any failure. All are stopped first, so none sees another die. Only once those have exited does its doubt have `sender_stopped`. A read does not wait for one that the worker may not kill, such as another user's. A daemon that has left both its session and its parent is spared, since other calls may use it. It too holds back `sender_stopped`, as does any daemon that another call has started on that worker meanwhile: nothing tells the two apart. |
| `at_once` | How many may run on each worker; default 16. Further reads wait, writes are retried as after a 429, and guesses get only three quarters of the places. While a read waits, any that is past its step's own `timeout` is killed. |
| `mcp` | A server on standard input, of any revision up to 2026-07-28. A tool names one of its `tools` with `mcp: {tool}`. Each process takes one call at a time, is kept for some minutes, and gets no `FORKLINE_` variable. A write's key is `forkline/idempotency-key` in its `_meta`. Its start has a `timeout` of its own, and is retried if it fails. An attempt waits for it for twice its step's own `timeout` at most, and the next goes on waiting. |

A step fails unsent if its command is unknown, cannot be started, or is a `write` while the tool is a read.
A command runs as the worker's user, so it can read the token's file.

A command outlives a worker that is killed. Its keeper, a small `sh` beside it, then discards its output and kills it at its `timeout`. What it leaves after a failure is killed too, if Linux is 6.15 or later. The end of a container kills them all.
Have a supervisor signal only the worker, as `KillMode=process` does in the shipped unit.

An MCP server is killed after a call whose outcome is unknown, with all that this call started. An idle one gets the end of its input, and 10 s to exit. What its earlier writes started goes on.
While one of those could be making an unknown write, its doubt has no `sender_stopped`. That is any but a process in a session of its own whose input is no pipe from its parent.

## What a pool's worker is trusted with

| It | |
| --- | --- |
| Gets | Its pool's calls. Their arguments may be guesses from other workflows of the namespace, but never from another pool's replies. |
| Is believed | About calls that it was given. Not about clocks, terms or other workers, so the doubt of one that was killed never has `sender_stopped`. |
| Cannot | Use the API, link as one of the cluster's own workers, or speak for a pool of the same name that was deleted. |
| Loses its link | For a malformed or oversized message, or when its pool sends one coordinator over 2,000 messages a second that answer no order. Each read in a list counts as a part of one. A coordinator takes 500 links of a pool, and 20 new ones a second. |

Coordinators see and store every call's arguments and output. Limits and shared reads are kept for each pool, and `forkline limit` does not reach a pool's servers.

## When a pool fails

| What | Then |
| --- | --- |
| The pool has no worker | Calls wait unsent, with `blocked_by: no_worker`, and `ForklinePoolHasNoWorker` fires. After `retry_for` the step fails. A change of leader can lengthen that, and so can a second in which a worker may be dialling again. |
| Its workers are too old for a tool, as those of 0.3 are for `hash.sha256` | The tool is refused with 409. If it is there already, its calls go to any newer worker, or wait for one as above, whatever their `retry_for`. |
| Its site is cut off | Open writes are in doubt after some seconds, until their worker is back and reports them. A write is released only if its worker has just been heard: one commit ago, and 2 s at most. |
| The coordinator with its link fails | The worker dials again, at once or after 2.5 s of silence. For 15 s no step fails, and no write goes in doubt, for want of it. |
| A worker gets SIGTERM | It drains, for at least 3 s on a link that answers. It waits up to 15 s for such a link, and for as long as a slow line needs for its writes. Allow for that in its grace period. |
| `forkline pool delete` | From the answer on, its workers get no call and are not believed, so their open writes are unknown. Its tools stay, and wait. To change the token, drain the workers, delete the pool, and make it again. |
| The cluster is restored | Workers get 503 until `forkline token keep`. Calls wait meanwhile, and for 15 s more, whatever their `retry_for`. `forkline token drop` deletes the pools, and their calls then wait until the cluster is released. |
