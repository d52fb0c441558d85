# The simulator

## What a seed draws

| Part | Choices |
| --- | --- |
| Cluster | 1 to 3 coordinators, shards and workers; sometimes 12 workers. The real guard in half the seeds, often with declared limits on tools or on their server. |
| Planner | The real one, or a hostile one that invents values, ignores barriers and lies about being sure. |
| Runbooks | 2 to 8 steps with conditions, reads, shared reads, live reads, writes, shared keys, `for_each`, `together`, `at_once`, `until`, waits, approvals, deadlines, `on_error`, `on_doubt` and notices. |
| People | Prepare, by id or as a pending alert. Submit and retry, read, watch, hang up, cancel, approve, resume, dry-run, hold writes, redefine tools and switch guessing off. They resolve truthfully but hastily, and sometimes with force or a new key. |
| Network | Lost, doubled, late and overtaken messages. One-way and two-way partitions. |
| Pools | One seed in seven has them. Most of their workers are behind a gateway and a line with a bandwidth, on which one order can take a minute. |
| Caches | One seed in nine reads by GET: through a cache that keeps each URL apart, or one that drops the cache buster, or at tools that take it for a filter. |
| Growth | Shards are doubled or tripled, up to 8, with cancels and late metadata. At each switch, every child is compared with its parent. Each new leader's store drops the programs that no workflow needs, as a real one does after a day. |
| Log | Stalls, unknown outcomes, moving leaders, deposed leaders that act on, and their last batch committing late. |
| Hosts | Crashes and pauses, also between two effects of one event, and between a worker's last look at a deadline and its send. Drains. Clocks up to 1 s apart. A restore from a backup of that moment. |
| Bugs | Exceptions in the middle of a workflow's move, a read or a preparation: now and then, or at every use of one tool. New leaders that evaluate a write step differently after it has begun. |
| Room | So little that steps wait for it and for the pace, early results give way, and reads wait at workers for longer than their time-outs. |
| Tools | Hang, fail, refuse, answer 429, turn away a copy of a running read, garble a reply, or apply a write and lose the reply. Writes change what reads return. |

## What is checked

| Check | How |
| --- | --- |
| Steps match the serial run | The oracle evaluates each runbook itself, without CEL, and traces each output to the request that got it. |
| A shared reply is allowed | It is shown as shared, is a success, and comes from the same namespace, within `share_for`, after any resume, and from no serial workflow. |
| Reads follow barriers, and are fresh, shared or not | From the true times at which requests left workers. |
| A preparation sends only its first reads, and serves one workflow that shows it | From the requests that clients made, and the same true times. |
| A write leaves after its intent, and takes effect once | From the log and the tool. Excused: attempts written off with `force`, and the frozen worker that the promises describe. |
| A write belongs to a live step, and keeps its key | No step that has begun a write is skipped, only a refusal or a resolve frees a key, and nothing leaves a sender that counts as stopped. |
| A key is not shared past its window | From the tool's true reply, with the clocks' skew and 250 ms to spare. |
| A workflow that throws stops no other | No node meets the same bug twice, and every other check still holds. |
| Retries end with `retry_for` | By the tool's time and the shortest pauses, in seeds whose faults cannot hide a failure from its leader. The count begins anew after a hedge, and with each round of a poll. One more try is allowed where a copy may have caused the last failure. |
| No read fails for an extra or lost copy | From the call that the tool was running when it refused. Excused: the limits in the promises. Where no node is harmed, a true rejection also stands within a `timeout`, and is sent again only beside a copy. |
| A valid request is not called invalid | A tool's own reply may be refused as a person's output only if an expression of the serial run then fails, or the workflow is cut short. |
| Answers never go back | Each must be a committed state, no older than the log was when it was asked for. |
| No guess leaks | Facts must equal the serial run's, and answers and observed steps must equal the facts. |
| Losing coordinators causes no doubt, and breaks no `max_concurrency` or limit of a server | In seeds with no other fault. The limit is also judged under every other fault, unless that tool's own limit has been changed. |
| A job is started once, keeps its place until it ends, and is cancelled when it is given up | At a tool whose every submit, poll, fetch and cancel can fail, and whose cancelled jobs answer with a part of their result. |
| Extra calls give way | By each read's true turn: none queues, passes a confirmed call on its node, or takes the reserve. No confirmed call queues unless a limit is declared. |
| A slow line costs only time | In seeds with no other fault: no read expires, no write is in doubt or waits for the line once it is released, and no arguments or outputs cross twice. |
| Nothing is left behind | Once the faults stop, every workflow ends, and every count of a leader, worker, guard or planner returns to zero. |

It does not run Raft, RocksDB, HTTP or threads. It does not expire history, or check `never_guess`. It judges `max_rate` and `Retry-After` only in seeds whose faults can neither hold up an order nor lose a refusal. It judges no `Retry-After` of a read in a list, nor of a guess or a hedge in a poll or under a deadline, nor of an early read whose pause would endanger one.
