# SI5: a stop by the shipped unit cut a write, and committed half a reply

- **Found by.** The tester of sites, a model.
- **Showed.** With SIGTERM to every process, as systemd sends by default, a restart stopped after its first half. A read that ignored the signal completed with one of its two lines.
- **Cause.** The unit had no `KillMode`. The signal also ended the `cat` behind standard output, and that looked like the end of the reply.
- **Fix.** `KillMode=process`. The worker reads the program's own pipe, so no third process can cut a reply. The keeper outlasts SIGTERM.
- **Passed over.** `mixed` kills all that is left when the worker exits: a script in mid-write, and services that writes have started.
- **Test.** `SignalledWorkerTest.aSignalToEveryProcessCutsNoReplyShort` and `theShippedUnitSignalsOnlyTheWorker`. No real systemd ran.
- **Cost.** Installed units must be replaced.
