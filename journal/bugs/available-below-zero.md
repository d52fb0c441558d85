# `IllegalStateException: available = -1 < 0`

A coordinator of 256 MiB logged it once, in a run with restarts. **It harms nothing, and nothing was changed.** The log was not kept, so this is by reading Ratis 3.3.0.

- **Where from.** Of Ratis's and Netty's classes, only `ResourceSemaphore` has that text. It counts a leader's open requests, for one term. A leader that steps down closes it by taking all its permits away,
  which leaves minus the number still held. A release that comes just after that fails its assertion. Forkline keeps one append in flight, hence -1. The heap only matters in that long collections end terms.

| The late release | What follows |
| --- | --- |
| An append gives back what it took too much | It comes before the record is logged. The append fails, in a term that is over. Earlier parts of a large entry are skipped, as after any deposal. |
| An applied entry is answered | The machine has the entry already. Ratis logs the error, which fits the line that was seen, and applies the next. The append is never answered, so `Replica` fails it after its time-out. Its leader was deposed long before. |

The semaphore is in no path that writes, cuts or snapshots a log, and the next term has a new one.
