# KB7. Refusals for a copy use up a read's retries

- **Showed.** On real processes, another workflow's early read ran for 22 s, and its tool answered copies with 503. An optional step spent its 15 s on those, was excused, and was sent once more. That try got a true 502, and the step read as `null`. In `serial` mode it retried the 502, and had its reply in under a second.
- **Cause.** Only the last failure was asked about. The earlier ones stayed charged, to `retry_for` and to a poll's `for`.
- **First fix.** The last failure's question named the span of the earlier ones, and each shard said for how much of it a copy ran. By then a shard could have forgotten: it may have a new leader, and it keeps 8,192 attempts, while `retry_for` is ten minutes by default. A long `Retry-After` for a short copy stayed charged too.
- **Fix.** [Refusals are judged as they come](../asking-about-copies.md#the-refusals-before-the-last), and "cannot tell" gives them back. A read whose time ends in a queue, or while its pool has no worker, waits for that verdict. An inherited `Retry-After` fails no step unless its failure had stood.
- **Left.** Later copies in another shard during an upgrade are among [the promises' limits](../../docs/promises.md).
- **Tests.** In `CopiesAcrossShardsTest`, `refusalsForACopyLeaveItItsRetries` and those after it. They catch the planted `charge-a-copys-time`.
