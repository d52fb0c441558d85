# W2. A worker went on sending after `not_applied`

Found by a review of the worker and the links between nodes.

- **Showed.** A truthful resolve paged twice.
- **Cause.** The time-out was reported as the end of the attempt, while its socket stayed open for a late reply.
- **Fix.** From format 3, the worker says only that the write is overdue. It reports the end once the socket is closed, and resets that first. The leader doubts the write and keeps its sender meanwhile. A socket stays open no longer than its tool's `deduplicates`, nor into a drain.
- **Test.** `LingeringTest`, all four of which failed with the old reports. The simulator's workers linger too. The original case broke after three sizes, on reading the port of a socket that had been reset. A copy that reads the port first holds, and held again on a later build, with all five sizes.
- **Cost.** `not_applied` gets 409 for up to 60 s after a time-out. Until an upgrade has ended, the old reports are used.
