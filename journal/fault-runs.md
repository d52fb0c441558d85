# Fault runs on real processes

The simulator runs the core, but not sockets, disks, Raft or the API. `forkline faults` covers those. Its checker was
written from the contract and docs/ alone, and the module imports nothing of the server.

## Choices

The other side of each was reasoned about, not built.

| Question | Chosen | Why not the other |
| --- | --- | --- |
| How to judge a history | Replay each workflow's serial run on its committed outputs. Each reply has a serial number, so an output names the call that it came from. | A general linearizability search is exponential, and a workflow's state only grows. |
| Whose clock | Clients and tools share one process. Each time is used as the bound that cannot accuse falsely. | The cluster's own timeline would have it vouch for itself. |
| An hour in bounded memory | Files of 1,024 workflows that share no key, checked six at a time. 21,070 workflows took 40 MB. | Checking as it runs would leave nothing to check again. |
| Finding a leaked guess | Every guessable value starts with `gv~`, and no real error holds one. | A rig cannot know what was guessed. |
| Partitions on one machine | nftables in a namespace of the run's own, with a Unix group for each node. | Nodes learn each other's real addresses, and a proxy cannot tell who dials. |
| Holds | One write tool at a time is held for 4 s, across the faults. A write is judged only if its turn came after the hold was answered. | An arrival just after the answer may have been released before it. |
| `max_rate` | A tool of its own is flooded all the time, and its bucket is replayed on the arrivals, with 2 s of allowance for late orders, or 5 s under a fault that holds them up. | A rate on a shared tool is either never reached, or queues calls and so stops the guessing under test. |
| Notices | Their tool deduplicates, so every failed workflow must send one, under one key. | With a plain tool, any lost worker would excuse a missing notice. |
| Versions | One runbook is redefined every 2 s, and each step passes the edition's number to its tool. | A number in the output alone would miss a step of another version. |
| Namespaces | A second one runs some of the same submissions, with the same ids and shared keys, against tools whose values start with `nb~`. | With other names, a table keyed without the namespace would never collide. |
| Old ids and keys | Up to 600 are taken all through the run, and asked for again at its end. | The load's keys are all used within a second, so they never cross a snapshot or a wiped disk. |
| Disks | An ext4 image for each coordinator. `fsfreeze` stalls it, `fallocate` fills it, and the shutdown ioctl drops what was not synced. | A tmpfs can be filled, but cannot stall or lose a write. |
| Clocks | libfaketime in the node, with the monotonic clock left true. The clock stays wrong through the faults that follow. | A time namespace shifts only the monotonic clock, and `date -s` shifts everyone's. |
| Restore | Two backups: an idle one, which must give the same answers, and one from halfway, whose open workflows must keep their steps and send no write. | An idle backup has nothing to hold. |

## Runs

85 workflows a second, 3 or 4 coordinators and 6 workers, on 32 cores that other work kept at a load average of 50 to 350.

| Seed | Load for | Workflows | Faults | Found |
| --- | --- | --- | --- | --- |
| 1 | 15 s | 1,315 | 2 | Bugs 1 and 2 |
| 1 | 240 s | 21,070 | 25 | Bugs 1, 2 and 4; two mistakes of the rig |
| 2 | 300 s | 26,272 | 20 | Bugs 1, 2 and 4; the rig's starved tools |
| 1 | 180 s | 15,786 | 18 | Bug 3, with 1 and 2 fixed |
| 2 | 240 s | 20,993 | 25 | Nothing, at a load average of about 120. Bugs 3 and 4 did not recur, which does not show them fixed. |
| 1 | 60 s, at 20 a second | 1,237 | 8 | Bug 5 |

With holds, a rate, notices and a backup under load added:

| Commit | Seed | Load for | Workflows | Faults | Found |
| --- | --- | --- | --- | --- | --- |
| Before `b21a1d0` | 1 | 30 s and 40 s, at 50 a second | 1,544 and 2,059 | 3 and 6 | Nothing. These tried out the new rules, with kills and pauses only. |
| `75a659c` | 70143 | 420 s | 36,826 | 60 | Bug 6, in 6 writes. The other 46 rules held, over 2,724 hedged reads, 30 holds, 2 moves and 2 restores. |
| `7dc71c7` | 70143 | 420 s | 36,818 | 57 | Nothing, with all 47 rules exercised. It drew no long one-way cut, so it says nothing of bug 6. |
| `75a659c` | 70143 | 200 s, at 40 a second | 8,255 | 16, all one-way cuts | Bug 6, in 4 writes |
| `7dc71c7` | 70143 | The same | 8,265 | The same 16 | Nothing |

The hour, at `1af203a` with seed 7, had 424 faults and 27 violations. It began before most of the fixes, and so met them again: the 8 of its
18 excess calls that the report shows came as a worker woke or rejoined (bug 3), 4 were waits that a new leader ended up to 9 ms early, and 3 were bug 6.
The other 2 were new: a `Retry-After` cut short in the same way as the waits. We had fixed the wait, and not looked for its twin.

With deadlines, versions, namespaces, clocks and disks added. The load average was 100 to 260, on 20 or 22 cores. The rules that
were still being written are judged as they now stand, on the same records.

| Commit | Seed | Options | Load for | Workflows | Faults | Found |
| --- | --- | --- | --- | --- | --- | --- |
| `4680c8e` | 7 | partitions | An hour, at 85 a second | | 157 | **Void** after 29 minutes: see the rig's mistakes. The first 116,012 workflows broke no rule, but were never read again. |
| `4680c8e` | 11 | | 120 s at 40 | 5,114 | 12 | Bug 7, twice |
| `4680c8e` | 12 | only clocks and disks | 150 s at 40 | 6,452 | 11 | Bug 7, 4 times |
| After `4680c8e` | 13 | five replicas, partitions | 240 s at 40 | 10,253 | 22 | Bug 7, 6 times |
| After `4680c8e` | 14 | TLS, clocks, history | 240 s at 40 | 8,076 | 3 | **Void**. It was starved, and clients took longer to see an end than the history lasted. |
| Before `d0cc348` | 1 | | 60 s at 20 | 1,273 | 7 | Nothing |
| Before `d0cc348` | 15 | TLS, history; 4 kinds of fault | 150 s at 15 | 2,435 | 16 | Nothing, with 1,215 histories expired |
| `d0cc348` | 16 | clocks, disks; 7 kinds of fault | 420 s at 30 | 13,428 | 27 | Nothing |
| `7160320` | 7 | partitions | 23 min at 110 | 160,698 | 152 | Nothing, with all 59 rules exercised |
| `655dde2` | 1 | on two cores | 60 s at 20 | | | **Void**: the rig deadlocked |
| `c25a33f` | 1 | on two cores, of which it got about 1.3 | 60 s at 20 | | 3 | **Failed**: a wiped node was not ready in 150 s. No other rule broke. |
| `3807758` | 1 | on two cores; three runs | 60 s at 20 | | | One stopped by hand. One failed both restores, on a port that the first had left in use, and broke no other rule. One, with only the quick compiler, passed. |

The final check, at a load average of 60 to 180 on 22 cores. Unless it says otherwise, a run had 3 workers and 40 workflows a second.

| Commit | Seed | Options | Load for | Workflows | Faults | Found |
| --- | --- | --- | --- | --- | --- | --- |
| `c2e2663` | 7 | partitions | **An hour**, at 110 a second with 6 workers | 418,413 | 417 | **Nothing**, with all 59 rules exercised over 3,997,643 steps |
| `c2e2663` | 101 | five replicas, partitions | 300 s | 12,737 | 29 | Nothing |
| `c2e2663` | 102 | TLS, partitions | 300 s | 12,699 | 40 | Nothing |
| `c2e2663` | 103 | clocks, disks; 7 kinds of fault | 420 s | | | **Failed**: bug 9. Stopped by hand, so its record was not checked. |
| `c2e2663` | 104 | history, clocks; 6 kinds | 300 s | 12,734 | 30 | Nothing, with 5,588 histories expired |
| `bde77e0` | 103 | clocks, disks; the same 7 kinds | 420 s | 17,820 | 37 | Nothing, with 4 power cuts. The rig now synced its copies, so this says nothing of bug 9. |
| `bde77e0` | 106 | five replicas, disks; 6 kinds | 240 s | 10,274 | 26 | Nothing, with 2 power cuts |
| `bde77e0` | 107 | partitions; 6 kinds, none of which loses a worker | 240 s | 10,137 | 39 | Nothing |
| `e66676e` | 7 | partitions | 420 s, at 110 a second with 6 workers | 48,842 | 47 | Nothing |
| `e66676e` | 103 | clocks, disks; the same 7 kinds, dealt by the rig of `c2e2663` | 240 s | 10,129 | 28 | Nothing. The `founding` file was damaged again, on two nodes, and both went on. |

After the changes to backups, overload, catching up and the pacing of retries, at a load average of about 20 to 60 on 20 cores.
All had 6 workers, and exercised all 59 rules. Each was run once.

| Commit | Seed | Options | Load for | Workflows | Faults | Found |
| --- | --- | --- | --- | --- | --- | --- |
| `9bf83ab` | 7 | partitions | 720 s at 110 | 83,562 | 89 | Nothing |
| `9bf83ab` | 8201 | clocks, disks | 300 s at 40 | 12,705 | 39 | Nothing, with 1 power cut |
| `9bf83ab` | 8202 | five replicas, partitions | 240 s at 40 | 10,151 | 31 | Nothing |

On separate machines, with power cuts and partitions from outside:

| Build | Verdict |
| --- | --- |
| Near `0e5e3a9` | 108 violations: bugs 1 and 2, the rig's cancel rule, and a shared key that outlasted its window |
| Two later ones, the second `62288c1` | One workflow each: a wait that ended early |
| `478dbd9` | Nothing |
| `478dbd9`, with random faults | Void. A coordinator was never started again, so the shards rightly waited and every last read got 503. The checker reported 8,588 violations, where it should have said that it could not read. |
| `75a659c` | Nothing |

## A second check, of what the rig leaves out

A model wrote throwaway scripts from the contract and docs/ alone; they are not in the repo. They ran three coordinators at 6 to 20
workflows a second, with kills, pauses, wiped and old disks, and crashes of all three. They dealt no partitions. At `23de4c1`, one pass of
all of them had 6,387 workflows and 73 faults. An earlier pass, in parts, found the same four things.

| Tried | Found |
| --- | --- |
| Restores of backups taken under load, then the release | Every open workflow ended. Bugs 10 and 11. |
| Holds on a runbook, a namespace and the cluster, over resends, notices and resumes | No held write left. Bug 12, which a run at `f71f95d` no longer met. |
| Alerts delivered three times at once, and again after their history had gone | One write each. Bug 13. |
| Shared keys, doubts and ids, after `disk_budget` or `history` had dropped their workflows and each disk had been wiped in turn | Nothing |
| The end of `retry_for`; dry runs; doubled resumes; bulk cancels and resolves | Nothing |
| Revoked tokens on paused nodes and old disks; rotated and echoed secrets | Nothing |
| The first founder's files deleted, emptied, cut, zeroed or with a bit flipped, 38 times in the two passes. It had no snapshot yet. | Nothing |
| The founder wiped or rolled back while the only other replica with the newest steps was paused; `recover` after two crashes | Nothing |

At `9bf83ab`, another pass had 6,531 workflows and 103 faults. Only the rules for bugs 11 and 13 failed, in 6 of 65 writes and 1 of 1 alerts.
A further script hung a read tool past its `timeout` of 2 s, under 400 workflows at a time:

| The tool | `retry_for` | Result | With a coordinator killed and restarted |
| --- | --- | --- | --- |
| Recovers after 30 s, or 25 s with the kill | 10 min | All completed within 3.4 s of that | Within 4.6 s |
| Recovers after 22 s | 25 s | All completed within 3.5 s of that | Not run |
| Stays hung | 20 s | All failed 22 to 24 s after their first attempt, and sent no write | After 20 to 39 s: a new leader seems to count `retry_for` afresh |

## Bugs in Forkline

1. An approve or resolve that took effect was answered 409, when the shard's leader changed under it.
2. `GET ?wait=` returned `running` early, if the status had been `waiting` or `in_doubt` for a moment.
3. Just after a paused worker woke, a tool had 7 calls open against a `max_concurrency` of 5. Reads had no deadline; see [leases](leases.md).
4. On a starved machine, writes went in doubt on a live worker: one by its time-out, and 156 as "cannot be reached".
5. Once, in serial mode, a read arrived before the reply of the write before it, which carries on after a doubt. Its record was lost. `1806ffa` makes such a read wait for that write's commit.
6. For 7 s, a coordinator lost the connections that it had accepted, and kept those that it had dialled. So it went on leading
   but heard no worker, and after 6.5 s it put its open writes in doubt, on five healthy workers. Shorter cuts did not show it.
   Since `7dc71c7`, a leader doubts nothing while it alone hears no worker.
7. An approval that arrived as the deadline fell was answered 200, and dropped: the workflow failed with no entry for it. It now gets 409.
8. Found while preparing `--history`: with `history: 5s`, nothing had expired after 16 minutes. Rounds came every 10 minutes, counted from
   the last start. They now follow the setting.
9. A coordinator whose `founding` file was empty exited at every start, and after a power cut every shard waited for it. The damage was an
   accident: the rig had not synced its old copy of that disk. `CORRUPT_DISK` picks six files of hundreds, and had never drawn this one.
   Since `a22ae5f` the node goes on without the file. That was checked by emptying it, with all nodes killed.
10. A restored cluster wrote a shared key again, though the first write had taken effect before the backup began and its workflow was restored
    as completed. It takes a reply that arrives while the shards are being copied: 6 and 3 of 60 such keys, in two runs.
    It is fixed since `d1a0c5f`: at `9bf83ab`, none of 60 was written again.
11. A workflow that runs again after a restore sends the old cluster's `Idempotency-Key` with new arguments. A tool that deduplicates gives its
    old reply, which is committed beside them. The documents had not said so. That was settled in the documents: [tools](../docs/reference/tools.md) now does.
12. A held workflow took its shared key, so another runbook's write waited for the release, shown only as `running`. Since `9f87a2e` it does not ask for the key.
13. An alert that was still firing started a second workflow once its route named another runbook. The documents had promised that a repeat starts nothing.
    The behaviour stays, and [the API's page](../docs/guides/alerts.md) now names the exception.

## Mistakes of the rig

- The cancel rule blamed 11 attempts that had been refused with 429 before the cancel. It now asks for an arrival after the answer.
- One partition dropped nothing, because its worker was still starting. The kernel's counter showed it. A partition now
  counts from its first dropped packet.
- 60 writes took effect twice, and the rig had caused them all. Its tools were up to 6 s behind, so a write lay unread in a
  socket after its sender had given up, and the operator resolved it as not applied. A real operator can make this
  mistake: `sender_stopped` says nothing of the tool's own queue. `Canary` now shows when the tools have caught up. While
  they have not, a time-out is a fair cause of doubt, and open calls are not counted, since some have timed out.
- The second hour was starved, though it ran at `nice -10`: with autogroups, Linux shares the processors by session first. Restarts
  took up to 100 s, 15,000 clients piled up, and the run used all its 20,000 descriptors. It then lost parts of its record, took live
  nodes for dead, and dealt no more faults. Requests now queue past 3,000, and a run whose faults stop says so.
- The version rule blamed reads of an older edition. They came from a submission that was lost with its leader and made again: reads
  start before a submission is replicated. Any edition that was current during the submission now passes, for a read that is not committed.
- The rule for notices of doubt blamed cancelled workflows. A notice is a write, so a cancel stops it. The documents had not said so.
- The cancel rule blamed the resent notice of a workflow that had failed before the cancel came. An ended workflow is unchanged, and owes that notice.
- On two cores the run deadlocked. Its backup blocked the common pool's only thread, on which the JDK's HTTP client completes every answer.

## Excuses that the documents did not make

A review by a model listed six. `ExcusesTest` shows each as it is now.

| Rule | Was excused by | Is excused by |
| --- | --- | --- |
| A write's `Retry-After` | Any fault that moves leaders | A lost worker or starved tools, since the 429 may not have been heard; a new leader in an older format |
| A serial read's `Retry-After` | It was not judged | The same, a cut, or an older format |
| A rate | 5 s of calls, always | 2 s, for the way through a young worker; 5 s only where messages can be held up |
| A doubt | Any lost worker | The loss of the worker that it names |
| A write during a hold | A fault in its first second, for all of it | The same for 4 s after a kill, and 64 s after a pause or a cut |
| An abandoned job | Any cut or lost worker | A dead or paused worker, or starved tools |
| A shared reply's age | Any fault | A fault that can hold up a message, or an older format |

Four runs were made with these rules, at 20 workflows a second on three cores, and none broke one of them. Outside those faults, the rate was at most 6.5 calls ahead, where 25 are allowed.

| Run | Result |
| --- | --- |
| 60 s, while twelve Raft stories and a build shared the cores | Failed, with 70 stalls |
| 100 s with `--partitions` | Failed, by a mistake of the restore drill: [F106](bugs/F106.md) |
| 90 s from db653faf | Passed |
| 60 s | Passed |

The excuses for an older format were widened before the last. No run was made from the first release.

## What it cannot see

This is about `forkline faults`. The [second check](#a-second-check-of-what-the-rig-leaves-out) covered some of it, but is not part of any repeated run.

- A tool sees an arrival, not a release. One attempt that arrives just after a cancel always passes.
- A killed process keeps its page cache, so a missing sync shows only with `--disks`, or under real power loss with `--api`.
  An image loses unsynced data cleanly: it tears no sector, and reorders no write.
- Only one coordinator's files are ever corrupted, and never the first founder's.
- Only one coordinator's clock is wrong at a time, and no monotonic clock drifts.
- Deadlines and time-outs are judged to 0.4 s. A deadline that falls late shows only if a step starts after it.
- The end of `retry_for`, dry runs, `disk_budget`, tokens and secrets are not in the workload. Nor is a notice of a shared doubt.
  Only tools are held, never a runbook, a namespace or the cluster.
- "Never refused to make room" is seen only as every workflow ending, with no false failure. "Catches up before it votes" is seen only through answers.
- A seed does not always replay its faults: two runs of one seed drew different ones. `--only` with one kind did repeat.
- A resumed workflow's first turn has no known start, so any earlier loss of a worker excuses a doubt there.
- A rate that is exceeded by less than 2 s of calls passes, or by 5 s around a fault that can hold calls up.
- A tool cannot see which worker calls it. So a doubt whose reason names no worker is excused by the loss of any.
- `Retry-After` is judged for writes and for serial reads. A job is called abandoned 5 s after its time-out, so a worker's pause excuses that.
- A restored cluster's hold is never released, so its open workflows are not seen to finish.

## A failure that was not found again

`ShortRunTest`'s upgrade from the first release failed once in CI, at 661c5247. Its log was cut before the rule and the evidence. The rules of promises 1 to 4 held, every workflow ended, and every node recovered.
That leaves the limits, jobs, notices, `Retry-After`, statuses, logs and stalls. The test now puts its evidence first.

We then made 37 runs on a busy machine, 31 of them that upgrade. None broke one of those rules, so the cause is unknown. Three failed otherwise:

| Runs | Failure |
| --- | --- |
| Two with no upgrade | Writes never left: [F416](bugs/F416.md). |
| One upgrade, on cores that a second run shared | A write arrived 1.6 s after its hold was answered, where 1 s is allowed. A restarted worker had linked 2 s before, and the rig no longer counted its fault. That it was this worker's write is a guess. The rule is unchanged. |

A whole CI run of that commit, at a load average near 300, failed in `ContractTest` (F416), `OnCallTest` and `ShippedAlertmanagerTest`. Its VM was paused three times meanwhile, which probably explains the last two ([F415](bugs/F415.md)).

## The runs for release 0.3

All had three workers and only the quick compiler. The first two shared ten quiet cores, and the others had four busy ones. The run's own tools were starved 4 to 26 times in each, which excuses stalls and doubts around those moments.

| Build | Seed and options | Workflows | Faults | Result |
| --- | --- | --- | --- | --- |
| 46e03392 | 40001 | 3,600 | 13 | Passed |
| 46e03392 | 5201, `--growing` | 2,400 | 7 | Passed |
| 46e03392 | 40003, from 467f7b0b | 3,600 | 11 | Passed |
| 2dac744d | 91001, `--partitions --clocks --disks` | 6,998 | 29 | Passed |
| ead43d26 | 91002, `--partitions`, from 467f7b0b | 4,400 | 17 | Passed |
| ead43d26 | 91003, `--growing` | 3,200 | 15 | Passed |
| ead43d26 | 91004, `--pool --partitions` | 3,197 | 13 | **Failed**, by the rig. It cut a pool's worker on ports that such a worker never dials. Every other rule held. |
| ead43d26 | 91005, second crashes and killed workers | 2,400 | 14 | Passed |
| With the rig mended | 91004 again | 3,200 | 14 | Passed |

The earlier doubts of seed 40001, time-outs of seed 5201, and time-outs and stall of upgrades did not come again, so their causes are not proved.
Seven second crashes in the last three runs took 4.2 to 12.7 s, and only two met the goal of 5 s.
