# Doubts that stay on the heap

A lead of the stress tester: a coordinator held the doubts of 1,713 cancelled workflows, which were taken to have ended, and so to escape `max_live`.

- **Those had not ended.** By the code, a cancelled workflow whose write is in doubt stays `in_doubt` until it is resolved, and counts as live.
- **Others do escape it.** A doubt that holds a shared key outlives a step that carries on, and never expires.
- **Tried, once.** Three coordinators of 160 MiB got workflows that each left ten such doubts, with 3.5 kB of arguments, for 150 s. From about 19,000 doubts on, more and more submissions got 429 for memory. At the end there were about 35,000, and no node had died. The run did not reach a point at which all were refused.
- **So do notices** that are held, or whose tool is down. In the end the heap's guard refused every namespace, and not only the one that had left them.
- **Fix.** Leaders count each write for which no step waits, and `LeftWrites` gives those a quarter of the heap. A namespace that has had its share gets 429, and the others go on. A new leader also loaded a copy of the tool's definition with each write. They now share one.
- **Not chosen.** To count them as live would change what `max_live` means.
- **Tests.** `LeftWritesCountTest`, `LeftWritesTest` and `StoredWritesTest`.
