# SI1: a killed worker's script acted again and again, or stopped half way

- **Found by.** The tester of sites, a model.
- **Showed.** A script with `until curl ...` paged 17 times after its worker got SIGKILL, and no time-out ended it. Scripts with no retry died at their next message.
- **Cause.** Only the worker read a command's pipes and kept its time-out. An MCP server also saw its input end in mid-call, and a process that a success had left lost its pipes at once.
- **Fix.** Each running command has [a keeper](../command-keeper.md), which holds the pipes and takes over when the worker dies. Pipes that are still open after a call go to a `cat` that discards.
- **Left by the first fix.** Its keeper was a JVM, so a kill of every JVM broke the pipes again, and it spared what a failed program had left. `alsoIfEveryJvmOfItsWorkerIsKilledAtOnce` failed with SIGPIPE.
- **Still open.** Before Linux 6.15, a keeper cannot tell a failure from a success once the program is reaped, and so spares what it left. Only a parent could, and [both such designs](../command-keeper.md) do more harm. `PipeKeeperTest` shows it on any kernel, by giving the keeper no descriptor of the process.
- **Test.** `SignalledWorkerTest`, and `CommandsTest.aProcessThatASuccessLeavesMayGoOnPrinting`.
- **Cost.** One `sh` for each running command, where the last release had a `cat`.
- **No fix is left.** Without the exit code, to kill would end a service that a success has started. Tracing the program would give the code, but common kernels forbid that to a process that is no ancestor. The doubt says truthfully that its sender has not stopped, so this is now among the histories that Forkline cannot tell apart.
