# A doubt had sender_stopped while its command's daemon could still write

- **Found by.** A developer, a model, from the manual's limit that such a daemon escapes the kill.
- **Showed.** A script detached a process and failed. Its doubt had `sender_stopped` at once, so a person could have it sent again, beside the first, with no force.
- **Fix.** After an unknown write, the worker looks for processes that have its `FORKLINE_IDEMPOTENCY_KEY`. Its sender has stopped only once those have gone, as in [FW6](FW6.md).
- **Not chosen.** To kill them. One may be a shared `ssh` master or `tmux` server, through which another write is running.
- **Left.** A daemon that also clears or hides its environment cannot be told from any other process. `DaemonsTest.soIsOneThatClearsIt` is marked.
- **Test.** `CommandsTest.aSenderHasNotStoppedWhileItsDaemonMayBeMakingItsWrite`, which failed before.
- **Cost.** While such a daemon runs, `not_applied` needs force.
