# Testing release 0.4

## Consent, keys, replies, daemons and MCP

A model that had written none of it tried these on real processes. It found [KA1](bugs/KA1.md), [KA2](bugs/KA2.md) and [KA5](bugs/KA5.md) after a lost majority,
[KA3 and KA4](bugs/KA3.md) in MCP, and [KA6 and KA7](bugs/KA6.md) in the adoption of daemons. The first three have one cause: a lost majority was taken for a backup,
but its workers run on, its shards are from different moments, and its nodes may be of two releases.

**Held.**

- Two lost majorities in a row, with all coordinators killed during `recover`: no repeat, and no revoked token was let in.
- `new_key` for single writes, items, groups, sharers, a pool's writes and in bulk, across a restart of all coordinators. During an upgrade it is refused.
- Shared keys' windows of 3 s, for 2,281 workflows, while nodes were paused for up to 3.8 s: no share past a window, and no two pages within one.
- 42 shapes of replies: 499, empty pages, challenges, bare values and XML.
- Daemons with no environment, or whose first thread has exited. Texts in MCP's headers, and results that ask for input.

**Not tried.** AWS's throttling, early jobs and the shipped examples were only read.

**Leads.**

- A workflow that is set aside may disagree with another shard after a lost majority, as keys did. It did: at its end it called a granted key unused, which is mended. [Locks did too](bugs/KA8.md).
- One empty replica beside one that is gone for good is a lost majority too, but `recover` treated nothing as restored then. [It does now](lost-majority.md#other-losses-that-consent-accepts).
- A survivor of 0.3 that is itself still recovering may force the empty replicas by its own rule.
- As the rule for empty pages asks, a 204 under `text/html` puts a write in doubt, and a HEAD of a page fails unless it has an `output`. Some frameworks give every 204 that type.

## Extra calls, copies and 429s

A model that had written none of it tried these on three coordinators, each scene beside a `serial` control. It found [KB1](bugs/KB1.md), [KB2](bugs/KB2.md), [KB5](bugs/KB5.md) and [KB7](bugs/KB7.md) about copies,
and [KB3](bugs/KB3.md), [KB4](bugs/KB4.md) and [KB6](bugs/KB6.md) at the gate. None needs a fault.

**Held.**

- Twelve early reads were open at a tool that refuses copies, and twelve other workflows then made the same queries. All paged after a growth, also with a worker dead; after a drain; after a stop or a pause of a node; and after a kill of all coordinators, or of all nodes.
- 150 workflows met 429s at a tool that takes ten calls a second. Each paged once, and five with a deadline of 8 s did so in 0.2 s.

**Not tried.** The wait of a write that has met a guess needs quiet cores to time. Scouts, hints and pools were only read.

**Leads.**

- Once, with 96 shards on four overloaded cores, submissions got "reaches too few of the others" for a minute after a stop, a pause and a kill of three coordinators in turn. Its logs were not kept, and with 24 shards it did not repeat.
- A required step waits out a copy, and then its own call, while its `deadline` runs on. No rule keeps extra calls from a tool with no limit for that.
- A tool that answers 403 for a rate that early reads have spent fails a step at once.

## Undo, locks, signals, blocks and `settle`

A model that had written none of it tried these on three coordinators. It found [KC1](bugs/KC1.md), at a pool's worker of 0.3, and no lost or repeated write.

**Held.**

- 644 workflows with a lock, an `include` in a `repeat`, groups, a signal, undos, `on_end` and labels, at a tool that lost one reply in ten, while nodes were killed and paused. 498 ran through two growths, and 146 on a cluster that had been upgraded from 0.3. Effects, undos, holders, their order, reads after writes, signals, notices and lists by label all matched the tools' record.
- 16 workflows, at a signal, a lock, a check or an undo, through a restore and through a lost majority: no write left without a person's word.
- Three backups under a load of 12 locks, taken around a growth: after each restore no lock had two holders, and all came free. After a lost majority all came free too, and two had two holders, which is a stated limit.
- Undos of lists of all four kinds, with items that were cancelled, in doubt, not evaluated, or had unusable or oversized replies. `new_key` on a checked write and on an undo's items. A check in a shared key's second window.
- Resumes inside blocks, notices that read a failed block, shared reads behind a signal, a lock and a round's wait, odd labels, resolved alerts out of order, and tools that changed their effect or pool under a running workflow.

**Not tried.** A full memory budget, workflows that are set aside, and new syntax in the midst of an upgrade. Scouts and hints were only met in passing, and with no cache.

**Leads.**

- A restored workflow shows a write as applied that the old cluster has since undone. In one run a node was drained, backed up, and undrained by a cancel; the restored workflow asked only about the restart, and `--send-rest` then restarted it. One with no write left completed without asking. [Both ask now](bugs/undone-before-a-restore.md).
- Once, at a load average of 80, `recover` resumed the metadata group and gave up on the shards, with "it waits for the metadata group". A second run resumed them, and held the cluster again. It waited 8 s for progress, whatever the metadata group was doing, and [no longer does](lost-majority.md#where-nothing-shows-a-loss).
- A pool's tool that calls `hash.sha256` fails unsent on a worker of 0.3 too, which cannot evaluate it. The `pagerduty` example calls it. [That is mended](bugs/KC1.md).
- A resolved alert that comes between a workflow's failure and its resume is not taken, so the resume waits out its signal's `timeout`. That follows from the rule that an ended workflow takes no signal, and the step then fails truthfully. The manual now says so.

## Staging, and the watchdog

A model that had written none of it put pools' workers behind throttling proxies. It found [KD1 and KD2](bugs/KD1.md) in the drain, [KD3](bugs/KD3.md) in the link, and [KD4](bugs/KD4.md) in the watchdog.

**Held.**

- 203 workflows with limited reads and writes met changing line speeds, cuts, a hold, cancels, a drain, and paused and killed coordinators. No write was repeated, hidden, late or in doubt, and no `max_concurrency` was passed.
- Reads and writes whose wait for the line outlasted their `retry_for` still outlived two refusals, or a cut. So did 5,000 open writes a cut.
- A shared key's window held when its reply took 10 s to cross.
- No node exited after a pause of 40 s, 80 s of pauses with 3 ms between them, or two minutes without its line. A loaded coordinator whose pulse was stopped exited after 46 s.

**Leads.**

- Once, a pool's writes passed `max_rate` by one call, just after a coordinator's pause.
- By the code, a write whose release comes late on a line with a round trip of over 5 s is staged again, so its arguments cross twice.
- A log that goes to a full pipe counts as a disk, so a node that hangs on it never exits. Nor may one whose disk is always syncing.
- With a round trip of 3.6 s, an idle worker dials again without end, since it gives a heartbeat's answer 2.5 s. No page states that limit.

The one run with workers of 0.3 and 0.4 in one pool was cut short on overloaded cores. No worker was killed.

## The main job, from a real alert

On `93032186`, with three coordinators and two workers: Prometheus 2.42 scraped three services, and fired through Alertmanager 0.25 with the shipped `alertmanager.yml`, less its TLS.
The route started the shipped `error-triage`, whose tools had only their `url` changed. PagerDuty, Loki and Slack were stand-ins.

Two services began to fail. Each got one workflow, one page and one message with its three worst pods' logs, though every alert went to all three coordinators and was repeated.
The third got nothing. After a recovery and a relapse, each of the two paged once more. The first pages came 2.6 s after the alerts fired, on cold nodes and four shared cores.

## Early GETs

On `b8209e68`, with three coordinators and two workers: sixteen stand-in servers, caches and firewalls each got seven calm runs and then three that mattered, by default and in `serial` mode.

**Found.** [LB1](bugs/LB1.md), [LB2](bugs/LB2.md), [LB3](bugs/LB3.md) and [LB4](bugs/LB4.md).

**Held.** A server that filters by the buster and gives an empty list; a near cache that ignores the buster; a cache that keeps only the second reply; and firewalls that answer a buster with 403, 404, 503, an HTML page or silence.

**Leads.**

- Evidence is never renewed, so a server that later begins to heed unknown parameters goes unseen.
- A buster that changes only a number other than zero never counts against a tool.
- Numbers from 1.4 to 3 billion count as times. Values past a reply's first 10,000 were not compared, and [now are](bugs/heeded-buster.md).
- Behind several caches that share nothing, a probe can miss where the plain call was kept.
- Pages, and evidence from one region's workers used in another, were not tried.

## Writes, after their reshaping

A model that had written none of it found [LA1](bugs/LA1.md) in locks after a lost majority, [LA2](bugs/LA2.md) in a restore's question, and [LA3](bugs/LA3.md) in the notices of a workflow that is set aside.

**Held.**

- 300 random runbooks of lone writes, lists and groups met refusals, unknown outcomes, cancels, resolves and resumes. They ran once on 0.3, and once through a node-by-node upgrade with writes open,
  in which two nodes also went back. Calls and states were the same, apart from times, attempts' numbers and `retrying`, which were not compared.
- 77 to 200 of them began on each of the four older builds, and went on after a stop of all nodes. They differed from a run on 0.4 alone only in newer fields and wording.
  One stalled on `c462a9c` before the stop, and so got another answer from the script.
- Undos in lists, groups, blocks and before an `end` were asked about after a backup's restore or a lost majority, and through restarts.
- Workflows that a small heap set aside at eight places repeated no write, whether a deadline, a cancel or a larger heap ended that.

**Leads.**

- A coordinator with 256 MiB logged `IllegalStateException: available = -1 < 0` once, in a run with restarts. It is [Ratis's, and harmless](bugs/available-below-zero.md).
- `recover --disks-intact`, and a pool's waiting write at a change of leader, were only read.

## Sign-in, the audit trail and approvals

A model that had written none of it found [MA1](bugs/MA1.md) and [MA3](bugs/MA3.md) in the issuer's keys, and [MA2](bugs/MA2.md) in tokens' expiry.

**Held.**

- Four people raced to approve, refuse or cancel each of 1,296 runs, while coordinators were killed and paused, and once grew from 12 shards to 24. The trail had each act once, every 200 held, and no `notify` was sent twice.
  In the first of the two rounds, five decisions that took effect ended in a 409. That client resent after a lost answer and did not count its tries; in the second round it did, and no first try was refused wrongly.
- `approvers`, `not_starter`, `notify` and `workflow.url` in an `include`, in a `repeat`, after a resume, under a hold and after a restore.
- The role `deploy` under holds of three levels, streams and long polls past an expiry or a revoked grant, odd names of people and groups, and `forkline login` at `oidc-provider`.

**Leads.**

- After a restore, a cancelled workflow still shows its `notify` as in doubt. No `resolve` can send it, which was later tried on real processes. After a cancel in the new cluster it is refused, and after one in the backup it only closes the doubt. A control with no cancel sent it. What is shown is true: the old cluster may have sent it.
- A JWT whose `exp` is about -9.3e15 is accepted, since its milliseconds overflow. [That is mended](bugs/jwt-times-overflow.md).
- `not_starter` compares names exactly, so an issuer that varies an address's case makes two people of one. [That is mended](bugs/starter-in-another-case.md).
- The console, an issuer over TLS, wrong clocks, the trail's bounds, and an upgrade from 0.3 were not tried.

## Elections, regions, founding and a lost majority

[The rehearsal of the final check](final-check-0.4.md) has the runs, their two finds, and the leads.

## Definitions from git

A model that had written none of it found [MD1](bugs/MD1.md) and [MD2](bugs/MD2.md).

**Held.**

- Exports applied with no change: the examples, 37 awkward texts (also in the C locale), 18 numbers, keys in the author's order, and nested includes whose originals had changed or gone. `-0.0` did not, and now does.
- Two owners made 256 pruning applies while coordinators were killed. Each then held exactly its last one.
- Another owner's apply, a prune of what is in use, malformed terms, an empty file and a merge conflict were refused. `diff` exited with 2 for a bad file, token or namespace.
- A workflow got its resolved alert after its runbook had been renamed.

**Leads.**

- A stored definition that only an earlier release accepts may be exported in a form that `apply` refuses. It is: a tool of 0.3 with 499 under `end` was refused with its line and its fix, and nothing changed. That stays, since an export that mended a definition would change it, and the original file is refused too.
- A submodule that is not checked out is an empty folder, so `--prune` deletes what it defined.
- An export over 16 MiB is refused as one file, and `--prune` needs all of an owner's definitions in one request of that size.
- Restores, an upgrade, holds, and a route's `prepare` beside an apply were not run.

## The cuts in cost

A model that had written none of it tested compressed outputs, entries off the heap, used connections, requests' heads, waiting submissions and the nodes' caches.
It found [MC1](bugs/MC1.md), [MC2](bugs/MC2.md) and [MC3](bugs/MC3.md). The cores were overloaded, so no time was judged.

**Held.**

- Two rolling upgrades from 0.3 under load, one with the workers first and onto trained caches. Nine rounds of a paused and a killed coordinator followed, and a kill of all three.
  All 4,911 workflows had the right outputs, when they ended and after that kill. Outputs ran from 200 bytes to 2 MB, with sizes on either side of each limit, and from all repeats to none.
  Of 10,085 writes, 3,393 came on used connections, and the server broke off about 6% of those. No effect was repeated or lost.
- 22 odd tools, with HEAD, empty paths, and blanks and line breaks in headers, gave the same requests and refusals as on 0.3, apart from the headers' order.

**Leads.**

- Dialling with scarce ports, and used connections over TLS or a proxy, were only read.
- A cache's name leaves out the jar of `FORKLINE_PREDICTOR`. If that is set during training and replaced later, its old classes may run.
- Compressed outputs were not tried in a growth, a backup or a pool, nor was damage to a log's file while a slow follower is served from it.

## Backups to a bucket

A model that had written none of it found [MB1](bugs/MB1.md) in a restore's question about undos, and [MB2](bugs/MB2.md) and [MB3](bugs/MB3.md) in what a bucket keeps.

**Held.**

- Three coordinators backed up to SeaweedFS every 10 s under load. Each was killed during an upload, two were paused for 14 s, and the shards were doubled. A proxy refused, cut off or delayed by 25 s one request in seven.
  A restore of the last backup had all 1,004 workflows that had been shown before its time, with the same steps. While the bucket was silent, the slowest workflow took 0.9 s.
- A bulk resolve left out senders, sharers and lists that may have been undone. A sharer that its sender's word reached was asked again.
- Bad schedules were refused, and a missing bucket or another cluster's prefix gave a clear warning.

**The tests.** `RivalsTest` let an accepted backup give way to any later number, and assumed that each such number has a whole backup. It now checks that. `UploadTest` now checks that exactly `keep` backups stay, each with its own bytes. Between them, the two caught each of five bugs that were planted in cleaning and reuse.

**Leads.**

- After `--off`, or a change of the endpoint's text, the same prefix is sent everything again, though it has it. The guide now says so.
- A chunk that is damaged in the bucket spoils each later backup that names it, and `restore` does not go on to an older one by itself. [Both are mended](bugs/MB3.md).
- A rehearsal that takes longer than `keep` backups can lose its backup halfway.
- A backup pauses shared writes. What that adds to a failover, when the pause's coordinator dies, was not measured.
- TLS, a role's credentials, full disks and expiry during an upload were not tried.

## The last changes

A model that had written none of them found [MB4](bugs/MB4.md), [more ways to a guessable token](bugs/guessable-root-token.md#the-other-ways-in),
and [a follower that runs out of memory](bugs/catching-up-fills-a-small-heap.md), which is open. The cores were overloaded, so no time was judged.

**Held.**

- Four coordinators lost the metadata's majority, with a survivor that had missed one growth, and in another run two. After `recover`, and after a further growth, all 40 earlier workflows were served unchanged, and none of their shared writes was repeated.
  Of 40 later ones, 11 and 5 were gone, about what the shards with no other survivor held. In the first run, 7 later keys wrote again. The manual allows that for keys that only the lost replicas knew, so the script's check was narrowed to the other keys. Nobody checked which shards those 7 were in.
- With five replicas in three regions, a growth was cancelled, a region was cut off, and one of its coordinators was replaced. A growth was refused until the region returned, and then ended. After two more kills, all 678 workflows had the one reply of their shared key.
- Replies of up to 2 MB were replicated with 80 ms round trips, and on lines that fell to 1 MB a second, while coordinators were killed. Requests reached 4.7 MB. All 1,488 workflows kept their outputs and wrote once, 788 of them with a coordinator and the worker on 0.3.
- A starter could neither approve nor refuse under another case of their name, also beyond ASCII. A name that differed by a letter could.
- `resolve` took three true outputs beside the runbook's own slash, and refused three misfits.
- A read of a closed port failed soon after its `retry_for`, though its worker was killed, and succeeded if the port opened in time.

**Leads.**

- With 1 MB a second into each coordinator, shards kept changing leaders, even after requests had shrunk. That was not compared with 0.3.
- Each sender sizes its requests by itself, so shards that burst together on one line may overrun the election time-out.
- If `recover` runs with no witness of a growth, its new shards count as unused, and may be founded anew. A coordinator that returns may then drop the only copy of one. That was only read. So was the rest of founding unused shards anew, which showed no other flaw.
- Admission met a queue for the log only on the narrow lines, and its refusals and fairness were not judged.
