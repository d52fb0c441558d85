# A cluster that had lost a region never caught up at the peak (fixed)

- **Found by** a run at 1,700 workflows a second on separate machines.
- **What happened.** Open workflows grew from 15,000 to 240,000, and half of all arrivals were late. No answer was wrong.
- **Cause and fix.** A follower got 512 KiB a round trip, and admission could not see the facts that queued for the log. [The design](../far-followers.md) has both.
- **Tests.** `LargeAppendTest`, `AppendSizeTest` and `PendingFactsTest`.
