# Every fix, by release

The changelog tells users only what changed for them, and what to do about it. These are the fuller lists that it had
before its rewrite for 0.4. [bugs/](bugs) has each bug's own file.

## 0.4.0

### Fixed

- After a restore, a bulk resolve leaves out workflows that the old cluster may have undone, unless it has `--not-undone`.
- On slow disks, a change of leader took nine syncs and could split the vote. It now takes four. A slow disk under the metadata's leader no longer stops every shard, and equally slow coordinators no longer call themselves sick.
- The coordinator's systemd unit reserves CPU, which keeps a failover short on full cores. Copy it again.
- A growth never began, or was given up, when round trips took over 400 ms.
- A shard stood still while its leader compiled a long runbook. Now only that runbook's submissions wait.
- A busy cluster that had just started could hold ordinary reads back for seconds, and answer 429 with its cores idle.
- Every open call kept dialling a tool that dropped packets. A worker now bounds its unanswered connections to each server.
- A coordinator's memory budgets added up to more than its heap, so several extreme loads at once could end it. They now share 70% of it, and each has a metric.
- A workflow that was set aside lost all its notices if the arguments of one did not fit the heap.
- Many `end` steps with large outputs, or dry runs with large arguments, at once could end a coordinator.
- On a pool's slow line, or at its full worker, limited reads failed unsent, writes went in doubt or left after a cancel, and results crossed several times. The fix needs workers of 0.4.
- A tool that refuses a copy of a running query could fail a step for another workflow's guess or early read, or for a call that a lost node had left. A read's failure now waits to hear of such copies, whatever its status or namespace, and their time is not charged to its `retry_for`. While a shard has no leader, and for one `timeout` during the upgrade, a rejected read therefore waits to fail.
- A new leader could miss the `Retry-After` of a read that the last one had given up.
- Early reads could take the places or the rate that another workflow needed, which then lost its page. They could also put a write in doubt at a server that declares no limit, so a write now waits while they may be queued there.
- A workflow that stopped waiting for a shared call could miss that call's reply, and so its `deadline`.
- A step with `on_error: continue` could wait out its `timeout` twice if a right guess hung, and so miss a `deadline`.
- A page could reach its `deadline` unsent, behind other workflows' 429s.
- A coordinator could start and then answer nobody. A node that hangs for 30 s now prints its threads and exits with status 70.
- In a cluster's first storm, a write that had met a guess could wait 30 s at a server that had room.
- An MCP server that speaks only the revision 2026-07-28 can be called and listed, over HTTP or as a command.
- A doubt has no `sender_stopped` while a daemon of its command runs, whatever that daemon's environment.
- A tool with `aws` is retried when AWS throttles it with a 400 or a 403.
- After the loss of most of a group's disks, a page could repeat, a hold was gone and a revoked token worked. The cluster now waits for consent, and is then treated as restored.
- A cancel could miss a write that waited for a pool's slow line, if its leader was lost. That fix holds for workers of 0.3 too.
- Amid many elections, a tool with `max_concurrency` could get no call for minutes.
- `restore` no longer says that it repeats no write. Ids and shared keys from after the backup are free again.
- `recover`, and other commands that must not be repeated, pass over a paused coordinator.
- A shared key no longer swallows a page after its window, when a paused node, a slow line, a resend or a forced resolve hides the time of its write, or after the time has been set back.
- A shared write's output no longer depends on which workflow sent it, if its tool gains a loop meanwhile.
- A 499 no longer frees a write's key, a firewall's challenge no longer passes for a reply, and a file that holds `1.10` is no longer read as `1.1`.
- XML is read in the encoding that its first line declares.
- The shipped alert rules missed a rare runbook's first failure, and counts made just after a restart. Copy `forkline.rules.yml` again.
- Timelines count a poll's early first round, show the step that a cancel or a deadline stopped, and no longer take failed calls for waiting. A doubt that its workflow has left behind is listed with those that need a person. A coordinator that is down shows as no lag.

## 0.3.0

### Fixed in writes and workflows

- A growth no longer loses the runbook of a workflow that begins during its copy. Workflows that were left so go on, and can be resumed.
- A deadline or a cancel no longer disowns a write that two members of a group share, which a resume repeated.
- After a restore, a resume or a parked workflow no longer sends a group's member that nobody was asked about. That includes one that had failed by the backup.
- A bulk resolve settles no hidden doubt and no unlisted sender's write, and a repeated `forkline resolve` no further key.
- A pause of its leader no longer lengthens a shared key's window. Ending a clock's lead no longer lets closed keys swallow pages, or puts new alerts in doubt.
- A workflow that comes after a shared write's doubt is settled never gets that doubt.
- An open workflow no longer calls a tool at a site that it has left, and a refused write is not tried again in a pool that its tool has left.
- A stored runbook's write or notice no longer leaves without a misspelt field. The members of a `together` keep the order of their arguments.
- A worker that gets a write late does not send it past its workflow's deadline. Past its deadline, a workflow completes if all items of its last write took effect, though a reply is unusable.
- `resolve` refuses an output that is sure to fail a later step by way of a skipped step or member, an item with the same key, another reply of its `at_once`, or a value that a later reply helps to build. It takes a text that is joined inside a list or object, and an output that only an unused `orValue` fails on.
- Every doubt is listed with its own write: each of a group's, all of an ended workflow's, and one that holds a shared key while its sender goes on. A notice that cannot leave is in `undelivered_notices`.
- A workflow that ends while it is set aside shows its last step's writes in `members`.
- A doubt that several steps carry on past has one `on_doubt`, also after a failover.
- A write needs no person if its tool asks for another try after its time-out, or if it has a secret in its bytes and the cluster's token is replaced at one stroke. After a restore, a held write shares the old cluster's reply even if a new write has taken its key.
- A coordinator whose own network thread is held up no longer puts a write in doubt and blames its worker. A write no longer spins on a worker that has gone.

### Fixed in reads and limits

- An early call no longer fills a cache that then answers a later read. Workers, in pools too, send `Cache-Control: no-cache, no-store` with every read, and follow no 303 for an early one.
- No stale reply is committed: a read with `share_for: fresh` is never prepared, an `until` uses no shared reply from before its step began, and a deleted pool's replies are dropped.
- A `never_guess` value no longer reaches other workflows' calls through a reply that echoes it, or through a wrong guess. Its paths may have `*` for every item, keys with dots, and parts of arguments. After a `wait`, no guess takes a value to the pool that its tool has moved to.
- A tool's rejection of a copy fails no step, if the other copy is the same workflow's guess, hedge or overdue attempt, or was left by a lost worker or leader. Nor does a 409 for another workflow's guess. A right guess that its tool has rejected is asked again in its turn.
- Early reads no longer use up an earlier step's `retry_for` at a limited tool, or retry past their own. Only a first attempt that hangs still holds that step up. Under a `deadline`, they leave a small limit to the steps in their turn.
- Guesses that hold a declared limit use up no poll, `retry_for` or deadline, and a limited tool gets none if a short deadline depends on it. A call that is throttled soon after guesses at its server keeps its retries.
- A write waits for guesses at the load that its server has proved. A server that takes writes and loses calls gets fewer guesses, and one whose calls time out gets none for ten minutes.
- Workflows whose calls keep getting 429 no longer starve younger ones. Nor do they hold one until its `deadline`, unless most of the tool's calls succeed.
- A wait for another workflow's call takes none of a poll's time, and at most a tenth of the time to a deadline. A wait for a `max_rate` token fails no optional read.
- A change of a read tool's limits or description no longer repeats the calls of open steps. A read that waits out a `Retry-After` goes on within a second once its tool is mended.
- A job is cancelled once an edit of its tool replaces it. So is an early one that is too old, or whose workflow is stopped.
- A `Retry-After` holds against a deposed leader, and through an upgrade from `467f7b0b`, during which reads wait for their turn.
- A stopped leader's calls and a parked write keep their places under `max_concurrency`. Reads that were lost with a link give theirs back once their worker, if upgraded, is back.

### Fixed in calls to tools

These need upgraded workers, in pools too.

- No proxy can deliver a write twice for want of a tunnel, and no write is called failed on the answer to a second copy. Any 2xx to `CONNECT` opens a tunnel.
- An MCP write is no longer repeated because of the words in a 400.
- A DELETE no longer leaves with an empty filter. A job's cancel keeps its filter, and follows no redirect to the list of jobs, which it deleted.
- No write completes on a sign-in page, whatever its type, first tag or coding, or on an MCP result that asks for input.
- A part no longer passes for the whole: page one under a malformed `Link` header, a list whose later page redirects to a 404, a damaged compressed reply, cut-off JSON with no length, or a 206 that nobody asked for.
- A relative redirect or link is resolved by RFC 3986, and no longer reads another resource in its place.
- A secret is masked under HTML's named and padded references, and where its `+` comes back as a space. So is a proxy's password that stands without its user. A reply that masking takes past 4 MiB counts as too large, and no longer breaks a pool's link.
- Half a surrogate pair no longer becomes `?`: `json.decode` and the text of an MCP result keep it.
- Trouble at a job's own address, to which its submit is redirected, starts no second job, and a resent submit is retried after a 409.
- No write is put in doubt by an unreadable date in a 429, or because its MCP reply waits for room. `outcome` judges an MCP error whatever `not_applied` lists.
- Workers no longer run out of memory on replies in tiny chunks, with thousands of headers or millions of control characters, on large requests, tokens, cursors or MCP messages, or on many open writes.
- Large MCP results no longer hold up a worker's heartbeat. `distinct()` and `has()` no longer take minutes on some replies, during which a worker read no other large or compressed one.
- Sound replies are taken: one with both a length and chunks, one that ends with `close_notify`, text with a stray byte under any charset, and an MCP result beside many log lines.
- Workers send a small TLS hello again, and turn to the JDK's TLS if a handshake hangs. A host name that ends in a dot, or has none, is announced (SNI), also between nodes.
- The wait for an OAuth token is no part of `timeout`, each round of a poll gets its retry for a refused one, and a tool with a short `timeout` keeps no other from getting one. A token's reply may have a byte order mark, an odd `expires_in`, or odd unused fields.

### Fixed in pools

Most need the pool's workers upgraded.

- A command that has run is never reported as unstarted, and a write's daemon holds back `sender_stopped`.
- A part of a command's output never passes for the whole, and neither a question nor a line of a stdio server's log passes for its result.
- The errors of steps no longer give away a pool's secrets.
- A command keeps its pipes and its time-out when its worker, or every JVM, is killed. The kill of a command wakes no fallback in its script.
- A stop by systemd lets open commands finish, and leaves them their `/tmp`. No signal cuts a reply short, and a drain outwaits a paused gateway.
- A service that an MCP write has started outlives its server, and later writes. A server's start takes nothing of a call's time, and is retried if it fails.
- On a slow line, large replies, arguments and results of jobs get across, and neither they nor a burst of some hundred small calls put a write in doubt. A read whose reply waits for the line is not made again. A call that can never cross in time fails. A cancel withdraws a write that waits for the line. No write waits for a turn of each step that is reading.
- A command's read that is past its step's own `timeout` is killed when another read needs its place under `at_once`.
- A read times out though its command hangs in another user's process.
- After a restore, a pool's calls wait for as long as the cluster refuses its workers.
- A worker passes over a hung coordinator also behind a proxy, links again within 15 s behind a slow one, and dials each address of a name in turn.
- A pool's worker can no longer stall other namespaces with long lists.
- Commands start on a full disk, and their own locale takes effect. A container's first process reaps what they leave.
- The example `blocker.sh` names the session that holds a lock, and not its first victim.

### Fixed in replication, storage and restores

- A cluster that spreads from its founder confirms and shows nothing from one disk. A newcomer that dies meanwhile can be replaced.
- A growth that misses a part of a history is abandoned, and says which. A busy cluster's growth no longer waits for every shard to be quick at the same moment.
- No history goes for the copies of a growth, of a replica that is moving away, or of a restored cluster that others have yet to join. A node that is over its `disk_budget` drops little more than the excess, and none for settled writes.
- `restore` refuses every token that the old cluster accepted at its backup.
- Expiry copies only as much as the disk and the budget have room for, and a node whose copies have filled its disk comes back by itself. A slow backup no longer fills a disk.
- A replica whose disk fails as it stops starts again by itself, and no longer ends its coordinator. Refilling one replica no longer voids another's mark.
- A shard elects a leader at the first try, keeps it, and recovers from a crash, though its replicas take longer to answer than an election time-out.
- A coordinator that loses a thread to a limit on threads, or whose start fails half-way, exits. It used to run on and answer nobody.
- After a stall of its disk, a replica no longer sleeps through an election time-out of up to 20 s.
- A coordinator no longer goes without its lease for 6 s, now and then, after the metadata group has changed its leader or a link has been mended.
- A failover to a coordinator that has just restarted no longer stalls on busy cores. A stall of the metadata group no longer makes each coordinator give its shards away.
- `recover` reports each group that lacks a majority, even if its replicas are all silent or cannot start, or every disk is empty, and exits with 1. That includes a shard that it learns of only once the metadata group has resumed.
- After a growth is cancelled in `founding`, coordinators can still leave, and the cluster can still grow. A namespace under its quota gets no 429 when a growth switches.
- What has expired leaves the disks: receipts in every shard, a shared write's values, a deleted namespace's definitions, and history after a clock's lead has been ended, or beside damage with one replica.
- A restored cluster keeps to `disk_budget` after a week, even if a coordinator in its config never joins.

### Fixed under load

- A step that reads many large replies fails at its bound, and no longer ends each coordinator that evaluates it. A cluster that is in that loop recovers on this release.
- A coordinator's heap is no longer filled by one step, input or long runbook of tiny values, or by very wide objects. Large notices, outputs and approvals' messages wait for room.
- Clients with no token can no longer fill a coordinator's heap with unended headers or HTTP/2 streams.
- A namespace whose left-over doubts and unsent notices fill a sixth of a coordinator's heap gets 429, before the others do.
- One namespace can no longer use up the cluster's tokens, or push out others' recent audit entries. Its costly expressions leave room for theirs.
- A cold coordinator with a backlog answers new connections within seconds. Clients that have waited out a `Retry-After` are not all let in at once.

### Fixed in the API, alerts and clients

- Behind a pair of Prometheus servers, a firing pages once although one server lags the other. A delivery that may come from the laggard is stored and answered `deferred`, and its workflow starts up to 75 s later.
- An alert with `forkline_active_at` does not page again after a silence or a restore, though its monitoring has restarted.
- A resolved notice counts although no route matches it, and a copy of an old one ends no later firing.
- A path with an empty name leads to no other route, and a cancel that asks for a dry run cancels nothing.
- `ForklineNoticeLost` also fires for a notice that was lost before the first scrape.
- The list of all namespaces has every workflow that still has its history, and no other.
- A resolve's preview says when it lacks sharers. A bulk cancel counts and audits the notices that it drops.
- The audit entry of a bulk decision, a backup, a change of members or `recover` is awaited for 2 s, and sent again until a leader takes it.
- A long poll with `while=in_doubt` no longer ends when only a group's doubts change. The event stream tells of those.
- A workflow's state, `forkline get` and the console show what has become of each write of an open group and why it waits, and name an item by its index. A workflow that is set aside no longer reads "Attempt 0 failed".
- The console says when a deadline keeps a write from being sent again, and offers no second resume and no release that would be refused. It is right about resumed groups, rows, pools and found limits.
- Timelines and statistics count the overlap of writes side by side as saved, and no wait as the tool's time.
- `test --record` gives each item of a failed or doubted `for_each` write its own reply, and refuses where that is not kept. It replays a resume, and replies with odd characters or long keys.
- A command whose result cannot be written, as to a full disk, says so and exits with 1. `--json` keeps half of a character.
- `up` ends well after its first coordinator has been removed, and `forkline apply examples/tools examples/runbooks` works on a new cluster.

## The fourth release (`76b0e516`)

### Changes

- Histories go to files of their own, which costs less CPU. Those from before the upgrade are read in place.
- A busy Java client sends each request to its workflow's leader.
- Guesses also come from pieces of names, and from any runbook's latest reply to the same call, so a first run for a new service gains too. Planning takes half the CPU.
- Writes go side by side with `together` and `at_once`. A state lists its `doubts`, and `resolve` takes an `index`.
- Pools run tools inside a customer's network, on workers that only dial out and are trusted with nothing else. They also run scripts and stdio MCP servers. Any worker can take its host's name, and answer health checks.
- `prepare: all` also prepares the reads behind a page. `share_for: fresh` shares only calls from after a workflow's submission.
- Guesses stay below the load at which a tool refuses calls, even if it declares a higher `max_concurrency`.
- `forkline grow` multiplies the shards of a running cluster, and `status` says when that is due.
- A step takes less CPU. A busy node's threads wake in ticks, which adds up to about 16 ms to a step of slow tools. Workers use BoringSSL where a tool's server allows it.
- With one coordinator dead, a crash of another is a pause, and needs no `recover`.
- A workflow's state, page and `forkline get` show a notice that was not delivered, and who settled a doubt that a step had carried on past. The console no longer offers to send a write that would not be sent.
- A 409 or 422 to a write that a person had sent again, with a secret in its bytes, puts it back in doubt.
- A worker is believed only about calls that were ordered from it. `certs --worker` makes a certificate that cannot serve, and workers have a systemd unit of their own.
- A write with a secret in its bytes is resent though its worker and every coordinator were lost.
- More MCP servers work, and `replies: content` gives a result's blocks as a list. So do nested S3 keys, Sentry's pages, tokens that never expire, secrets in UTF-16, logs with stray bytes, and a wait until a time that has passed.
- A read's `Retry-After` outlasts the loss of its leader and its worker, and a change of its tool's limits. A paused coordinator no longer makes a `max_rate` token twice.
- A worker cancels a job when its leader has been out of reach for 10 s. So a longer outage of all coordinators starts open jobs again.
- A write's resend that waits for the place of its own timed-out attempt ends with `retry_for`, as a read's retry does.
- A replica no longer loses a vote that it gives while it stands for election. A busy worker no longer stops for good after a stall.
- A relapse pages though a paused Prometheus sends its old start time, or a very late repeat comes before it.
- The console and the list say when a deadline comes before a wait's end, and why a workflow is stuck. A hedge no longer counts as committed.
- A node that is behind no longer says that a coordinator has left.
- Expired history leaves the disk in a locale with a decimal comma too.
- Many short bodies with very many values no longer fill the heap of a coordinator with many cores.
- Copy the examples again. `error-triage` pages for a service with no series, `job-failed` takes the alert's `job_name` and the failed container's log, `restart-failed-pods` keeps a Job's pods, `upstream-outage` silences nothing if no upstream has errors, and `slack-webhook` posts no markup.
- An alert's text fills a number or boolean input that it spells exactly. A routed runbook with no `on_failure`, and a delivery with `truncatedAlerts`, get a warning.

## 0.2.0

### Fixed in writes and workflows

- An upgrade or a resume no longer repeats or drops a write of a step that has begun, passes a guard, or stops a shard.
- A workflow that makes its leader meet a bug is set aside and says so, and its shard goes on. It keeps its deadline, and its notices unless it is cancelled.
- After a recovery from a lost majority, no read gets another workflow's reply.
- A held or queued write goes to its tool's current definition, and no write leaves without an argument that its step shows.
- A doubt that holds a shared key is listed and can always be settled, also through a workflow that shares it. A cancel after a restore frees no key, and `send_rest` works for a sharer, but only if it is accepted. No step carries on past a restore's doubt that nobody has decided.
- A late resolve does not start a key's window afresh, even after a restore, and reaches all who shared the doubt, even if a later write has taken the key. A held write takes no key.
- A shared key holds through an upgrade that changes how it spells a fraction, a list's item, a comparison with a constant or an input that is not given, within the limits of the upgrade steps. It holds while its earlier write is open or in doubt too, and through a change of leader as the upgrade ends.
- A restored cluster takes no outcome from a worker of the old one.
- A worker's pause loses no notice, and a wait for room puts no write in doubt.
- A 409 fails a write unless an earlier attempt may be running. After `not_applied`, the tool's window starts afresh.
- A failed `for_each` names its items in doubt, and a `for_each` of writes may have 8 MiB of arguments and 8 MiB of replies.
- No write leaves past its deadline after an outage, and a late last write that took no effect fails its workflow.
- Held writes and waiting steps no longer fill the heap, and a costly notice no longer holds up its shard.
- A new leader keeps an inherited write's place, a deposed one refuses no repeat with 429, and a stale one refuses no preparation.
- A read's mended `url` counts even if its effect changes between `read` and `live-read`.
- A write whose worker died while its intent was being committed is sent by another, and is not in doubt.
- A majority that is split from the other coordinators and from all workers waits about 5 minutes before it puts an open write in doubt.
- A write with a secret in its bytes is resent even if its worker was lost before making the request, or coordinators have restarted since. Its first attempt waits one round trip to its leader.
- A shared write that was in doubt before the upgrade is dated by its attempts, where its state proves their time.
- A queued resend heeds the `Retry-After` of the attempt before it.
- A large `for_each` sends an item's `on_doubt` notice once across a change of leader.
- After a restore, a held write shares no later write whose window is over. A person is asked.
- The key of a write that was in doubt before the upgrade holds from the end of the upgrade at the latest, and not from its resolve.
- A write with a secret in its bytes is still resent after a rolling restart.
- After a restore, `applied` at a sharer never sends that write, however late the cluster is released.
- A change of the cluster's token puts no resend in doubt while the old token is still accepted.
- A doubt whose resend was refused or never left says that an earlier attempt may have been applied.

### Fixed in reads and limits

- A counted list that ends with a 404 asks for its last page once more, and fails if that is gone, so an expired search does not pass for the whole list.
- A `Retry-After` to a job's poll or a later page holds past the step's `timeout`.
- A read's `Retry-After` outlasts a change of its tool that leaves the request as it was, such as a new limit.
- `never_guess` holds for a value that passes through the rows of a `for_each`.
- A read uses its tool's current definition, and waits while its node may lack that.
- `retry_for`, `for`, `every`, `Retry-After` and a read's count of attempts hold through a change of leader, and no delay of the cluster fails a step early.
- A read's `Retry-After` holds at a change of leader although a worker stalls. A new leader waits for each live worker, 3 s at most, before it starts reads.
- A `Retry-After` that a read got before its turn is kept. If it outlasts `retry_for`, the step fails at once.
- `max_rate`, `max_concurrency`, priorities and `max_live` hold through faults and slow disks, and a deleted tool's open calls still count.
- A write waits for guesses to leave a server that they have filled, and a read that they crowd out keeps its retry time.
- Wrong guesses and refused hedges use up no poll's time, and at most a small part of the time to a deadline. A tool that rejects a copy of a running query fails no step, even after a worker or leader is lost.
- In `serial` mode, a new leader commits no read that is older than the step before it.
- Guesses stay below the load at which a server drops calls.
- A server that has shrunk is measured again, and an exception in guessing costs only the guesses.

### Fixed in runbooks and tools

- A quote, backslash or line break in a condition no longer stops its shard, and `steps[name]` in a long runbook no longer stalls it.
- No `format`, `split`, `join`, `json.decode` or very deep value can exhaust a node: the step fails.
- `a.?b == x`, `!=` and `in` compare the value that is there.
- `input.?name` leaves out an optional input that was not given.
- `math.greatest` and `math.least` refuse text. `?.` forgives `null` inside loops. `join`, `indexOf`, sums of durations and numbers in an `enum` work as expected.
- Refused instead of misread: ` #word` in free text, a `//` comment that swallows lines, an empty `>` block, `'\b'` in a pattern, a placeholder inside an expression's string or a default, one `idempotency_key` for all items, and `workflow.started_at` in a live read of a prepared runbook.
- No write leaves without an argument that its step gave, or with an empty list left out of its query.
- An object, and a step's arguments, reach the tool with their keys as they were written. Only the arguments of a tool with `share_for`, and objects inside a text, are sorted.
- A snapshot's id that expires after the second page fails the read, and no longer ends the list.
- A job's fetch that gets a 404 no longer passes for an empty result, and a read through `HTTP_PROXY` is never answered from the proxy's cache.
- A worker no longer goes on sending a write after `sender_stopped` or past its tool's `deduplicates` window, and a drain waits for a stalled shard.
- An MCP tool's `outcome` judges only results. Its resends have the same bytes, its fractions stay fractions, and batches, unknown content and slow handshakes work.
- A part of a list or reply no longer passes for the whole: after a non-ASCII link, an unusual `Link` header, a cursor of several parts or beside a page's number, a 404 to a later page, or a TLS connection that broke off.
- A token that is still good serves while its server hangs, and usual forms of token replies are accepted.
- Secrets are masked in any URL, JSON or HTML escaping, in UTF-16 errors and in cursors. So is a proxy's login. A masked error cannot be cut into an argument.
- A job or paged read stops when its host is barred. A job is cancelled however large its submit's reply, and honours `Retry-After` past its time-out.
- A job that became unwanted while its worker was cut off or paused is cancelled when the worker rejoins.
- A tool that stalls in mid-reply no longer holds up other namespaces.
- A server's limit holds for a name with `_`. Text replies may be 32 MiB. The longest of several `Retry-After` headers counts. AWS signatures hold for `~`, `*` and `=`.
- The upgrade's guard finds newer syntax wherever it stands.
- YAML that loses a line after a bare `//`, or a wrapped line that starts with `#${{`, is refused.

### Fixed in replication

- A follower no longer forgets a change of members, which could give a shard two leaders and lose completed workflows.
- A failed sync no longer leaves a hole in a replica's log, and a read that fails for a moment no longer cuts one.
- A damaged snapshot is found at the start, or by a scan in the background. A shard with no sound copy waits, and never starts again empty.
- A bad sector or a flipped format number no longer keeps a replica down, or a leader sending its snapshot for ever.
- A coordinator deletes a replica only once the metadata group has confirmed that it has left.
- A live majority elects a leader although a member missed a move, the power failed during one, or a vote could not be written.
- On a busy machine, live replicas no longer flood each other with connections and stay without a leader.
- A quiet shard no longer waits for a member that left during an election, and a newcomer that falls behind as it joins blocks no other move.
- After a shard resumes from older disks, workflows no longer hang at shared keys and limited tools.
- A leader that has resigned never takes up the same term again. If its successor does not take over, it asks another member.
- A coordinator starts with a comma or `${...}` in the path of its data.
- No change of members begins that its group cannot commit. A clean restart during a replacement is a pause, and a removal that would take the majority waits.
- Workers serve a shard that has resumed from its only survivor, or from old disks, without a restart.
- A coordinator whose disk hangs is not ready, nor one with a replica that is moving away and may be short of data.
- A leader that is sick, runs a refused release, or is reached only by Raft loses its shards, even while a replica is on its way.
- A replaced coordinator with a higher term is taken back, and a founder's early disk no longer uses up its farewell.
- With `replicas: 1`, the founder waits for no coordinator that it has seen removed, and says whom it waits for.
- Moving a replica away can no longer hang a coordinator. One whose replica has not stopped after two minutes exits with 70.
- The metadata group grows to five only once no node can be put back on the first release.
- A coordinator that is short of CPU hands its shards over without a long wait for an heir.
- A coordinator that returns while its replacement is stalled leads its other shards.
- `balanced` no longer stays false while five coordinators are being upgraded from the first release.

### Fixed in storage, membership and restores

- An alert route or a definition whose names collide in the parser no longer stops the metadata group. A cluster that has such an entry starts again once upgraded.
- An empty coordinator that starts with a taken id is ignored and never votes, and the logs say why.
- After a restore, a leftover disk is ignored whichever node starts first, and two restores of one backup are two clusters.
- After the metadata group has lost entries, every running coordinator takes its holds and revocations.
- A coordinator that has just been removed accepts no revoked token, and gives no stale answer.
- The store no longer deletes the program of a workflow that has just started.
- History is dropped for space only when the whole node is over `disk_budget`, never while a restore spreads, and not in place of expired shared keys.
- An ended workflow is kept for as long as it has an unsettled write or notice.
- Expired history also leaves a quiet shard's Raft logs and snapshots.
- A damaged file goes into no snapshot and no backup. A replica that meets one refills instead of leading again.
- One wrong wall clock no longer dates a restore, a backup or a change of the catalog. No minority of wrong clocks sets the time after a power cut.
- A worker reaches coordinators that join after the metadata group has lost entries.
- Coordinators that were replaced no longer keep the others from starting.
- A restarted founder no longer makes workers drop the coordinators that joined later.
- A restore needs room for its backup once instead of twice, counts it first, and can be run again after a failure or a kill.
- With `--with` and `--plan`, each founder restores only its own shards, so a backup need not fit one disk. `restore` refuses a token to which the old cluster still answers.
- A restore's hold names the hold of the cluster that the backup had.
- `restore` refuses a backup in which a file's name is damaged, and a backup no longer fails when one file takes over ten minutes to send.
- After a restore, lists and `--restored` mark an ended workflow's doubt from before the backup.
- After a lost majority, every node watches the pending alerts that the routes now name.

### Fixed in the API, alerts and clients

- `members remove` says that a node has left only on the word of a node that knows of the removal. `GET /v1/cluster` lists `removed`.
- A revoked token can no longer finish a request whose body, batch or download was under way, or have a waiting change applied.
- A node bounds unread answers, open requests, long polls, unfinished headers and frames, TLS connections, lists of long approvals, and what bulk requests, timelines, alerts and large bodies work with.
- A late copy of a request, from a paused node or a link that dropped packets, no longer undoes a newer change or takes effect after a refusal.
- An alert that fired during a backup pages after the restore.
- A late delivery no longer swallows a relapse. A firing no longer pages twice after a resume, or when one of two Alertmanagers recovers. A route that returns to a mended runbook runs it.
- A change of route during a delivery no longer runs a firing twice, and a late delivery of an earlier firing does not take the place of the next. One that was refused gets its workflow even after later firings have had theirs.
- An alert that is too large no longer drops the others of its delivery, and deliveries over HTTP/2 log no error.
- A refused `apply` is undone, but no tool is put back under a new runbook. It lists whatever stays applied.
- A resolve checks the output for a key's holder that has ended or carried on. A bulk resolve's `send_rest` covers the listed workflows that share a write.
- Large definitions, and clients with unfinished input, can no longer fill a node's memory.
- `approve` and `resolve` without `--step` no longer answer a later question. `resolve` settles a doubt whose step has carried on.
- The command line, the console and bulk requests refuse an output that lacks what is read later, also by runbooks that may share the key. `--force` takes it all the same.
- A bulk resolve acts only on writes that it lists. `cancel --all` gets past 1,000 doubts, counts truly, and with `--restored` spares new incidents.
- A coordinator that has just started with an empty or old disk answers 503 until it knows the cluster's format, and judges no request by an older one.
- Deleting a namespace a second time no longer gets 404 from a coordinator that is behind.
- A tenant cannot pass the cluster admin's hold with a read tool, or erase the audit trail. A stale dialog cannot lift another admin's hold.
- A listing no longer skips a workflow that comes to need a person between two pages.
- Without a quorum, `/metrics` still gives a node's own gauges.
- A `for_each` of writes counts the item that failed it, and shows every resolution. The Cluster page shows the size of all data.
- A large answer to an HTTP/1.0 client ends by closing its connection. The Java client and the command line give a large body time to arrive.
- `backup` syncs the file's name before it says "Saved". `test --record` keeps a prepared workflow's time. `up` grows a cluster that has lost `c0.yaml`.
- `backup` leaves a paused coordinator, and reports a full disk as such. `--retry-for` is kept. `hold` lists every namespace.
- `forkline test` follows `pages`, judges a resend's 409 and keeps the order of keys as a worker does, and retries notices to their end.
- `forkline test` judges jobs and MCP errors as a cluster does.
- `certs` refuses a key of another authority, and its certificates suit a clock that is slow.
- The command line keeps text whole where the named locale is not installed. The Java client keeps long keys and half surrogate pairs.
- `curl --http2` with a large body no longer hangs.
- The example searches fail on a partial result, the Kubernetes examples handle running Jobs and sidecars, and the example clients' exit codes say how the workflow ended.
- The console no longer promises that an approval stops every later write, or shows unknown figures as zero.

## The second release (`db653faf`)

### Guessing

- Guesses use only the room that a server has shown. All tools at one host and port share a window that starts at four calls, and grows as the server keeps up.
  A 5xx, a time-out and a broken connection hold guesses back as a 429 does. `forkline limit HOST:PORT CALLS` declares one limit for a shared server.
- Guesses are priced in the tools' time, and must pay their way. Any predictor's odds are scaled by how often they have come true. The throttle reason `wrong_guesses` is no longer reported.
- A new cluster gains less than 0.1.0 did in its first minute.
- A needed read that a crowded server seems to have dropped is sent again, without waiting for its time-out.
- A read that keeps timing out rests for longer each time, so that the retries of many namespaces do not keep a shared server down.
- Hedges are learned for each tool, and a read that stalls gets a late second attempt.

### Storms

- `share_for` lets workflows share one call of a read tool, across the cluster.
- A runbook with `prepare: true` can start its reads before it is submitted, and a route can prepare the alerts that are pending in Prometheus.
- A read tool's `job` makes a query that is submitted, polled and fetched one read. There are examples for Splunk, Elasticsearch, CloudWatch Logs and Athena.
- A submission or an alert route may set a `priority`.
- The timeline marks shared and prepared calls, and names the step whose result refuted each wasted one.

### Tenants

- Large replies, large arguments and wide steps wait for room, which namespaces share. Heartbeats, writes and small replies overtake them.
- Large values stay in the store, and answers are streamed from it. A workflow at its cap of 192 MiB can be read, and `GET /workflows/{id}?from=N` leaves out the first N steps.
- A read's `for_each` fails at the first item with which its outputs pass 8 MiB. One of over 256 items ends its workflow's guessing.
- Namespaces share a leader's time, and one controller refuses the biggest of them first. A repeat of an accepted submission always gets its 200. A cluster's admin can set a quota.
- A cluster takes 100,000 namespaces, whose definitions and lessons wait on the disk while they are idle. One with no open workflow can be deleted.
- A tool that nobody has used for 10 s costs no message. Its next call needs the shard that keeps its limit to have a leader.
- A day's ids take 108 bytes each instead of 175. Coordinators fill a few workers before they use the next.
- One page lists every limit.

### Fixed

- A deadline between the items of a `for_each` write ends the workflow even with `on_error: continue`, and a resume sends the remaining items. A workflow that 0.1.0 carried past such a stop cannot be resumed.
- A shared key's window runs from the tool's reply, so an outage no longer lengthens it.
- A hold or a cancel stops a write that is still being replicated, or still waits in its coordinator. A tool's late refusal is shown as the doubt's reason.
- After a restore, a write whose bytes are not in the backup gets a new `Idempotency-Key`, so no reply to other arguments is committed.
- Compressed replies, declared charsets and byte order marks are decoded. A 2xx that comes before the request is all sent is unknown.
- Reads and writes follow a name to its new address. Every address of a name is tried, and a hanging lookup delays no other name.
- MCP: any JSON-RPC error leaves a write in doubt, a 404 is retried only for a lost session, and a closed stream is resumed.
- A firing that gets a new start time from a restart of Prometheus starts no second workflow, if the two are seen to overlap. A rerouted firing runs again only if its workflow failed.
- A delivery of alerts may have any size. A coordinator that may lack a route answers 503, and no longer `no_route`.
- The example `error-triage` pages first, pages again after a relapse, and takes no partial Prometheus answer for a whole one.
- The console, `stats` and `explain` count items, polls, people's time and changes of leader as what they are. The console opens without a quorum.
- A coordinator whose clock is ahead of its peers' leads nothing, so it cannot free a key early.
- A new log segment's name could go unsynced after a truncation. A wiped replica could skip a member when its group shrank to two.
- Over HTTP/2 with TLS, a burst of large answers could leave some without their bodies.
- A call that was never sent gives back its token of `max_rate`, and a bucket that earns less than one a second no longer loses tokens with a coordinator.
- A deposed leader that did not know it yet could let a tool have more calls open than its `max_concurrency`.
- A node starts with any `OTEL_*` settings, on a `noexec` data volume, and without a writable temporary directory. A worker's heap follows its container's limit.

### Added

- Steps: their own `timeout` and `retry_for`, `end` to finish a workflow early, and `on_item_error` with `index` for a `for_each`.
- Expressions: `json.decode`, `json.decodeLines`, `json.encode`, and `floor` to round a time. Durations such as `1h30m`, and top-level `x-` keys for YAML anchors.
- Tools: `outcome` for reads, reply `headers` and `args` in `output`, `pages`, `oauth`, `aws`, `encode_slashes`, secrets in `path`, redirects of reads within their origin, and replies of up to 32 MiB with `output`.
- A cluster's admin can limit the hosts that a namespace calls, and can list, cancel and resolve across namespaces.
- A workflow's state has `next_step`. Statistics and metrics give what guessing saved over `parallel`.
- The token and the certificate authority can be changed with no stop. Spans can be exported over gRPC.
- A coordinator that is slower than its peers gives its shards away, and status, the log and an alert name the cause. Clients leave such a node.
- Coordinators route round a broken link. The metadata group has five replicas where there are five coordinators.
- With one coordinator dead, another can be restarted cleanly. A short absence no longer costs a replica its whole store.
- A `for_each` write logs each item once, and workflows that wait for a shared key are told of changes.
- A predictor of your own may implement `save(Topic)` and `forget(Topic)`, to put idle lessons on the disk and to drop a deleted namespace's.
- `forkline bench` has `neighbour`, `tenants`, and workloads for sharing, preparation, priority and jobs.
- `forkline faults` has slow faults, single cut links, a limit on stalls, and `--upgrade-from`.
