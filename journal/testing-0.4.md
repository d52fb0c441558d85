# Testing release 0.4

## Consent, keys, replies, daemons and MCP

A model that had written none of it tried these on real processes. It found [KA1](bugs/KA1.md), [KA2](bugs/KA2.md) and [KA5](bugs/KA5.md) after a lost majority,
[KA3 and KA4](bugs/KA3.md) in MCP, and [KA6 and KA7](bugs/KA6.md) in the adoption of daemons. The first three have one cause: a lost majority was taken for a backup,
but its workers run on, its shards are from different moments, and its nodes may be of two releases.

**Held.**

- Two lost majorities in a row, with all coordinators killed during `recover`: no repeat, and no revoked token was let in.
- `new_key` for single writes, items, groups, sharers, a pool's writes and in bulk, across a restart of all coordinators. During an upgrade it is refused.
- 42 shapes of replies: 499, empty pages, challenges, bare values and XML.
- Daemons with no environment, or whose first thread has exited. Texts in MCP's headers, and results that ask for input.

**Not tried.** Shared keys' windows under pauses, AWS's throttling, early jobs and the shipped examples were only read.

**Leads.**

- Locks and a workflow that is set aside may disagree between shards after a lost majority, as keys did.
- One empty replica beside one that is gone for good is a lost majority too, but `recover` treats nothing as restored then.
- A survivor of 0.3 that is itself still recovering may force the empty replicas by its own rule.
- As the rule for empty pages asks, a 204 under `text/html` puts a write in doubt, and a HEAD of a page fails unless it has an `output`. Some frameworks give every 204 that type.
