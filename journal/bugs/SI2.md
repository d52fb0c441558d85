# SI2: the kill at a time-out woke a script's fallback

- **Found by.** The tester of sites, a model.
- **Showed.** Under `flock`, `primary || secondary` made both writes in 9 and 12 of 300 time-outs.
- **Cause.** Processes were killed one by one, in the order of a hash, so a shell could outlive its child.
- **Fix.** `ProcessTree.kill` sends SIGSTOP, parents first, until a look finds all stopped and none new. It then kills, children first.
- **Passed over.** Killing parents first leaves the right side of a pipe to act on the end of its input. Killing stopped parents first is wrong too: Linux sends SIGHUP and SIGCONT to a stopped job that loses its parent. Running `kill` needs a new process just when none may be had, so the signal is a system call.
- **Test.** `CommandsTest.noPartOfAScriptSeesAnotherPartKilled`. With 30 waiting scripts it missed the bug in its one run. With 120 it failed 3 of 3.
- **Cost.** One or two more looks through `/proc` for each kill. Another user's process, as under `sudo`, can be neither stopped nor killed.
