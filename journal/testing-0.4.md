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

- A workflow that is set aside may disagree with another shard after a lost majority, as keys did. [Locks did too](bugs/KA8.md).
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
