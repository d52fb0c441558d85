# F312. A 409 to a read's copy failed the step once a node was lost

Found by a review of [F72](F72.md)'s fix. Only stories have shown it.

- **Showed.** A new leader adopted a hedge and not the attempt beside it, and took the hedge's 409 for the tool's answer. So did a leader with the attempt that replaced one on a lost worker.
- **Cause.** Only an attempt that the leader could still follow counted as a copy.
- **Fix.** For one `timeout` after it has adopted or lost an attempt, a read's 409 is retried.
- **Test.** `ConflictTest`, whose first two stories fail without the fix. Its last shows that writes, which are never hedged, had no such fault: the log says that one is a resend.
- **Cost.** After such a fault, a read that rightly gets 409 fails up to one `timeout` later.
