# A doubt had sender_stopped while its command's daemon could still write

- **Found by.** A developer, a model, from the manual's limit that such a daemon escapes the kill.
- **Showed.** A script detached a process and failed. Its doubt had `sender_stopped` at once, so a person could have it sent again, beside the first, with no force.
- **First fix.** It looked for processes with the write's `FORKLINE_IDEMPOTENCY_KEY`, and missed a daemon that cleared or hid its environment.
- **Fix.** The worker is a subreaper, so it adopts every daemon. A sender has stopped only once all that it has adopted since the command began have gone, with their descendants. The search of environments, and `FORKLINE_PROCESS`, are gone.
- **Not chosen.** To kill them. One may be a shared `ssh` master or `tmux` server, through which another write is running.
- **Also not chosen.** A cgroup for each call would be exact, but needs a delegation that containers often lack.
- **Test.** `CommandsTest.aSenderHasNotStoppedWhileItsDaemonMayBeMakingItsWrite`, and `DaemonsTest`, each with `env -i`.
- **Cost.** While such a daemon runs, or one that another call started on that worker meanwhile, `not_applied` needs force.
