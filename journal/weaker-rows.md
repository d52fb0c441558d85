# Where the documents gave less than a promise

A reader of 76b0e516 listed the promises of the brief and the manual, and then each place where a page gives less.
Each such place is a bug, unless no fix is possible or it is a setting that works as documented.

| Promise | What the documents said | Verdict |
| --- | --- | --- |
| Equal to a serial run | A read may be a minute older than its turn. Shared and prepared reads are older still. | Settings that work as documented: `fresh_for`, `share_for` and `prepare`. |
| A committed step survives | History goes after 7 days, or sooner by the disk budget. | Settings that work as documented: `history` and `disk_budget`. |
| P28, P42 | A shared key of garbled text can repeat its write once after the upgrade. | Reasoned: the garbled text and the right one are two keys, and each holds. Only a key's digest is stored, with no word of how its reply was decoded, so nothing can pair them. |
| P40, P169 | A notice can be lost. A workflow that cannot be loaded sends none. | No fix is possible. A notice is a write, so one whose outcome is unknown cannot be sent again, and one that cannot be evaluated has no arguments. Both are reported as lost. |
| P169 | The end of a workflow that is set aside may leave writes unshown. | [Mended](bugs/unshown-writes.md) |
| P50, P53 | Ids and keys that were first used after a backup began are free after its restore. | No fix is possible. The backup is the same whether or not they were used. |
| P71 | Lists carry no guarantee, and `cancel --all --yes` acts on whatever fits. | None, by reading. Each leader proves that it leads before it lists, and the command sends exactly the rows of its own preview. A list is only no snapshot of all shards at one moment. |
| P75 | The cluster's own delays extend `retry_for`, and a new leader makes one more attempt. | No fix is possible within promise 1: otherwise a failover would fail a step that the serial run completes. |
| P119, P120 | Submissions at different nodes can pass a quota. | **Open**, as [quota-race](bugs/quota-race.md). |
| P124 | Under a hold of a tool or a runbook, a tenant can define the same write under another name. | A setting that works as documented. That hold is of a name, and stays. A hold of the namespace covers every name. |
| P129 | Past some bounds a connection is closed, or the oldest entry is forgotten. | Bounds that work as documented. A peer that ends no request or reads no answer can get no message, and the rest say how much of the past is kept. |
| P130 | A second workflow when the monitoring restarts, and none for a relapse that nothing shows | No fix is possible: [two histories](bugs/ON6.md) give the same requests. Each fix that we tried for what is left of [ON1](bugs/ON1.md) lost pages. |
| P136 | Some misfit outputs are accepted. | No fix is possible for [those that are left](resolved-outputs.md#what-it-cannot-see), which depend on a reply, a sharer or a runbook that has yet to come. |
| P244 | The new errors of comparisons reach running workflows. | [Chosen](numbers-and-text.md), and released in 76b0e516: only a wrong answer becomes an error. The manual now says so in both places. |
| A tool that deduplicates gets a resend | Not a pool's write with a loop and an object in one expression | [Mended](bugs/WI14.md) |
| P73: a refused write is retried until `retry_for` is over | It fails at once if its tool has left its pool. | No fix. A retry at the old site is [SI4](bugs/SI4.md). One at the new site breaks P201, that all attempts use the first's definition. To wait would only delay the failure and its notice. |
| P77: a reply that cannot be used completes a write, unless it is a page | An undecodable one of a vague type is a doubt. | [Mended](bugs/unreadable-page.md) for `br` and `zstd`. Where no byte can be decoded, a page and an answer look the same, so the doubt stays. |
| P29, P141: one key, one set of bytes | After a rotation and a person's word, the key goes with other bytes. | No fix. The old secret is stored nowhere. A new key would let the tool apply the write twice if the person is wrong, and to send nothing would overrule them. |
| P32: a late outcome settles a doubt | Only for 60 s, not in a drain, and no refusal does. | Every reply that arrives counts, but for [a final refusal](bugs/KN35.md). None can once the socket is closed, and until then the sender has not stopped and a drain cannot end. Some bound is needed. Its length is a choice. |
| P104, P105: a job is counted, and cancelled | Not if its submit's reply is lost, its host is barred or its namespace deleted | No fix. Only that reply names the job. A cancel to a barred host breaks P126, and a deleted namespace has no allowed hosts. An early job that a 303 leaves running is **open**, as [VW1](bugs/VW1.md). |
| P125: secrets are masked | One of under 6 characters only in some places. Tools can send secrets to allowed hosts. | No fix. `1234` inside a text is the same bytes as data, so to mask it would spoil right answers. Sending a secret to an allowed host is its purpose. |
| P126: only allowed hosts | A pool's worker goes by its own `allow`. | A setting that works as documented. The cluster cannot bind a machine that the tenant owns, where a command can call anything. |
| P157: a time-out kills all that a command started | A detached daemon escapes, and a command outlives a killed worker. | The second is [mended](bugs/SI1.md). The daemon is still spared, since other writes may run through it, but it now [holds back `sender_stopped`](bugs/daemon-still-sends.md). |
| P173: no link-local address | A name that a proxy looks up is not judged. | No fix in the worker. It never sees the proxy's answer, which may differ from its own. To name an address instead fails where the worker cannot look names up, or the proxy goes by names. |
| P194: no resend after the window | A worker that is frozen before its first byte can send later. | No fix while resends are wanted. A process can be frozen between any check and its send, and looks like a dead one. |
| P218: a revoked token loses its links at once | Not at a coordinator that is cut off | No fix. That node sees the same whether or not a token was revoked. To close all links in each such outage would break P33. It releases no write meanwhile. |
| P33: losing a coordinator puts no write in doubt | For a pool, only for 15 s | Two ways to miss that are [mended](leads-of-workers.md): a slow proxy, and a drain. A worker that reaches no coordinator for longer looks like a dead one, and its report settles the doubt. |
| P112: a drain exits with 0 | The advised grace period was shorter than a drain, which can exit with 1. | The advice and the unit now cover the longest drain. While no leader takes an outcome, an exit with 0 would be false. |
| KN14: jobs are followed, and only real failures fail a step | 2 of 83 jobs were abandoned, and seven steps timed out. | The jobs were [late-job-clock](bugs/late-job-clock.md). The time-outs were not traced, for want of their record. [Later ones](testing-the-fixes.md#failed-runs) were real, at starved tools. |
| KN15: workers keep their links | They dropped two for 4 to 8 s after a power cut. | By reading, mended in c5c96db5, a day after that run: a restarted coordinator sent its founding's list. No test shows it. |
| No timer or key window is cut short | They end early when most clocks jump forward. | No fix is possible. A sleep of all nodes looks the same, and to stay behind then [swallows pages](clocks.md#following-the-wall-clocks). |
| A shared key is free after its window | It can hold for longer. | **Open** for what [V38](bugs/V38.md) and [UD1](bugs/UD1.md) leave. |
| A wrong clock on a minority changes nothing | If only some start, one wrong clock stops the shards, and clocks that are wrong alike set the time. | No fix is possible. Of two clocks with no witness, either may be the wrong one, and a guess repeats or swallows pages. Clocks that are wrong alike look like a longer outage, and are a majority. |
| Nodes become ready by themselves | With one replica dead, a power cut of another makes the shard wait. | No fix is possible while an old disk must be survived. After a boot, it looks like a current one, and the dead replica may have the only other copy of a step. |
| An old disk of a founder runs nothing before it has asked | With its config rolled back too, it can run alone. | No fix is possible. That machine is, byte for byte, a cluster of one that never grew, which must start. It does listen for 1.2 s first. |
| 0.1.0 upgrades node by node | All must stop, unless they go through 0.2. | It was 0.2.0's promise, and holds for the upgrade to 0.2. 76b0e516 ended direct links to 0.1, with an upgrade step. They could be brought back, but were not. |
| A failed coordinator holds a shard up for at most 5 s | 6 to 8 s on overloaded cores | [**Open**](bugs/KN12.md), though shortened to the silence and four answers. No election can keep a bound however slow the answers are. |
| A restart is no outage | With one replica dead, the shard pauses, and may wait if no farewell or mark is confirmed. | No fix is possible. One disk of three cannot commit, and an unconfirmed replica may have an old disk. |
| Every promise holds through a growth | `disk_budget` is not enforced, and history may go early. | Mended: [RE3](bugs/RE3.md), [FD2](bugs/FD2.md). What moves must be held twice if the growth can be abandoned, and it is abandoned before a disk fills. |
